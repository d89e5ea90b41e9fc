#include "rank/engine/matching.h"

#include <algorithm>
#include <utility>

namespace ferry::rank {
namespace {

constexpr std::size_t searched_max = 32;

bool fits(const Pattern& pattern, const Label& label) {
  return (pattern.source == any_rank || pattern.source == label.peer) &&
         ((pattern.tag ^ label.tag) & ~pattern.ignored_tag_bits) == 0;
}

std::uint64_t key_of(void* context) {
  return reinterpret_cast<std::uintptr_t>(context);
}

}  // namespace

std::uint64_t Shape::key(Rank source, std::uint64_t tag) const {
  constexpr std::uint64_t large_odd_number = 0xd6e8'feb8'6659'fd93;
  return (tag & ~ignored_tag_bits) + (any_source ? 0 : source * large_odd_number);
}

Receive* ReceiveQueue::take_match(const Label& label) {
  if (!by_context_.empty()) {
    if (Receive* const found = find_in_tables(label)) return take_from_tables(found);
  }
  std::size_t searched = 0;
  Receive* const found = recent_.find([&](const Receive& receive) {
    return fits(receive.pattern, label) || ++searched == searched_max;
  });
  if (searched == searched_max) [[unlikely]] {
    enter_recent();
    return take_from_tables(find_in_tables(label));
  }
  if (found != nullptr) found->by_pattern.unlink();
  return found;
}

void ReceiveQueue::enter_recent() {
  while (!recent_.empty()) enter(*recent_.front());
}

void ReceiveQueue::enter(Receive& receive) {
  receive.by_pattern.unlink();
  const Shape shape(receive.pattern);
  auto table = std::ranges::find(tables_, shape, &Table::shape);
  if (table == tables_.end()) {
    table =
        tables_.insert(table, {shape, KeyedQueues<Receive>(*tables_.get_allocator().resource())});
  }
  receive.serial = entered_++;
  receive.table = &table->receives;
  receive.table->add(receive.by_pattern, shape.key(receive.pattern.source, receive.pattern.tag));
  by_context_.add(receive.by_context, key_of(receive.context));
}

Receive* ReceiveQueue::find_in_tables(const Label& label) const {
  const auto fits_label = [&](const Receive& receive) { return fits(receive.pattern, label); };
  Receive* oldest = nullptr;
  for (const Table& table : tables_) {
    if (table.receives.empty()) continue;
    Receive* const found = table.receives.find(table.shape.key(label.peer, label.tag), fits_label);
    if (found != nullptr && (oldest == nullptr || found->serial < oldest->serial)) oldest = found;
  }
  return oldest;
}

Receive* ReceiveQueue::take_by_context(void* context) {
  enter_recent();
  return take_from_tables(by_context_.find(
      key_of(context), [&](const Receive& receive) { return receive.context == context; }));
}

Receive* ReceiveQueue::take_from_tables(Receive* receive) {
  if (receive == nullptr) return nullptr;
  receive->table->remove(receive->by_pattern);
  by_context_.remove(receive->by_context);
  return receive;
}

struct Unexpected::IndexEntry {
  IndexEntry(Unexpected& message, KeyedQueues<Unexpected>& index)
      : place(&message), table(index), next(message.entries) {}

  KeyedQueues<Unexpected>::Place place;
  KeyedQueues<Unexpected>& table;
  IndexEntry* next;
};

void UnexpectedQueue::add(Unexpected& message) {
  arrivals_.push_back(message.by_arrival);
  ++size_;
  for (Index& index : indexes_) enter(index, message);
}

Unexpected* UnexpectedQueue::find(const Pattern& pattern) {
  const auto fits_pattern = [&](const Unexpected& message) { return fits(pattern, message.label); };
  if (size_ <= searched_max) return arrivals_.find(fits_pattern);
  if (fits_pattern(*arrivals_.front())) return arrivals_.front();
  const Index& index = index_for(Shape(pattern));
  return index.messages.find(index.shape.key(pattern.source, pattern.tag), fits_pattern);
}

void UnexpectedQueue::remove(Unexpected& message) {
  message.by_arrival.unlink();
  while (message.entries != nullptr) {
    Unexpected::IndexEntry* const entry = std::exchange(message.entries, message.entries->next);
    entry->table.remove(entry->place);
    indexes_.get_allocator().delete_object(entry);
  }
  if (--size_ == 0) indexes_.clear();
}

UnexpectedQueue::Index& UnexpectedQueue::index_for(Shape shape) {
  const auto known = std::ranges::find(indexes_, shape, &Index::shape);
  if (known != indexes_.end()) return *known;
  indexes_.push_back({shape, KeyedQueues<Unexpected>(*indexes_.get_allocator().resource())});
  for (auto* place = arrivals_.next; place != &arrivals_; place = place->next) {
    enter(indexes_.back(), *place->owner);
  }
  return indexes_.back();
}

void UnexpectedQueue::enter(Index& index, Unexpected& message) {
  message.entries =
      indexes_.get_allocator().new_object<Unexpected::IndexEntry>(message, index.messages);
  index.messages.add(message.entries->place,
                     index.shape.key(message.label.peer, message.label.tag));
}

}  // namespace ferry::rank
