#include "rank/pmi/store.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/codec.h"
#include "rank/endpoint.h"

namespace ferry::rank::pmi {
namespace {

constexpr Rank fan_out = 8;

void await_completions(Endpoint& endpoint, std::size_t count) {
  Completion completion;
  while (count > 0) count -= endpoint.poll(Lane::pmi, {&completion, 1});
}

// A receive needs a buffer, so the size goes ahead.
void send_table(Endpoint& endpoint, const std::vector<Rank>& peers, const Table& table) {
  Bytes bytes = encode(table);
  const std::uint64_t size = bytes.size();
  for (const Rank peer : peers) {
    endpoint.inject(Lane::pmi, {.peer = peer}, std::as_bytes(std::span(&size, 1)));
    endpoint.send(Lane::pmi, {.peer = peer}, bytes, &bytes);
  }
  await_completions(endpoint, peers.size());
}

void receive(Endpoint& endpoint, Rank peer, MutableByteView buffer) {
  endpoint.receive(Lane::pmi, {.source = peer}, buffer, buffer.data());
  await_completions(endpoint, 1);
}

Table receive_table(Endpoint& endpoint, Rank peer) {
  std::uint64_t size = 0;
  receive(endpoint, peer, std::as_writable_bytes(std::span(&size, 1)));
  Bytes bytes(size);
  receive(endpoint, peer, bytes);
  Result<Table> table = decode<Table>(bytes);
  FERRY_CHECK(table);
  return std::move(*table);
}

std::vector<Rank> children_of(const Endpoint& endpoint) {
  std::vector<Rank> children;
  const Rank first = endpoint.rank() * fan_out + 1;
  for (Rank child = first; child < std::min(first + fan_out, endpoint.size()); ++child) {
    children.push_back(child);
  }
  return children;
}

// Up the tree, merging on the way, and the whole down again.
Table gather_everywhere(Endpoint& endpoint, std::vector<Entry> entries) {
  const std::vector<Rank> children = children_of(endpoint);
  for (const Rank child : children) {
    std::vector<Entry> below = entries_of(receive_table(endpoint, child));
    std::move(below.begin(), below.end(), std::back_inserter(entries));
  }
  Table table = make_table(std::move(entries));
  if (endpoint.rank() != 0) {
    const Rank parent = (endpoint.rank() - 1) / fan_out;
    send_table(endpoint, {parent}, table);
    table = receive_table(endpoint, parent);
  }
  send_table(endpoint, children, table);
  return table;
}

}  // namespace

Store& Store::instance() {
  static Store& store = *new Store;  // MPI may be finalised by an exit handler
  return store;
}

void Store::put(std::string key, std::string value) {
  const std::scoped_lock lock(mutex_);
  unpublished_.push_back({std::move(key), std::move(value)});
}

void Store::barrier() {
  std::unique_lock lock(mutex_);
  std::vector<Entry> own = std::exchange(unpublished_, {});
  lock.unlock();
  Table table = gather_everywhere(Endpoint::instance(), std::move(own));
  lock.lock();
  if (!table.blocks.empty()) published_.push_back(std::move(table));
}

std::optional<std::string> Store::get(std::string_view key) const {
  const std::scoped_lock lock(mutex_);
  for (auto entry = unpublished_.rbegin(); entry != unpublished_.rend(); ++entry) {
    if (entry->key == key) return entry->value;
  }
  for (auto table = published_.rbegin(); table != published_.rend(); ++table) {
    if (auto value = find(*table, key)) return value;
  }
  return std::nullopt;
}

}  // namespace ferry::rank::pmi
