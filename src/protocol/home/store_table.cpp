#include "protocol/home/store_table.h"

#include <algorithm>

namespace ferry::protocol::home {
namespace {

// A launcher that misses more changes than these asks their node at the job's end.
constexpr std::size_t recent_max = 32;

StoreEntry joined(StoreEntry known, const StoreEntry& news) {
  if (known.copy == 0 && news.copy != 0) {
    known.copy = news.copy;
    known.holder = news.holder;
  }
  if (known.first_node.empty()) known.first_node = news.first_node;
  if (known.disk == 0) known.disk = news.disk;
  if (known.unchanged_root.empty()) known.unchanged_root = news.unchanged_root;
  if (known.outdated_root.empty()) {
    known.outdated_root = news.outdated_root;
    known.outdated_file = news.outdated_file;
    known.outdated_change = news.outdated_change;
  }
  if (known.left.root.empty()) known.left = news.left;
  known.stage = std::max(known.stage, news.stage);
  known.was_used |= news.was_used;
  known.arrived_used |= news.arrived_used;
  known.outdates_nothing |= news.outdates_nothing;
  known.has_changes |= news.has_changes;
  known.held_nothing |= news.held_nothing;
  known.has_only_version |= news.has_only_version;
  std::vector<RankEpoch> ranks;
  std::ranges::set_union(known.ranks, news.ranks, std::back_inserter(ranks));
  known.ranks = std::move(ranks);
  return known;
}

}  // namespace

StoreEntry at_stage(StoreEntry entry, StoreStage stage) {
  entry.stage = stage;
  return entry;
}

StoreTable::Key StoreTable::key_of_copy(const StoreEntry& entry) {
  return {entry.job, "", entry.copy, entry.holder};
}

StoreTable::Key StoreTable::key_of(const StoreEntry& entry) {
  return entry.is_whole_copy() ? key_of_copy(entry) : Key{entry.job, entry.path, 0, ""};
}

StoreEntries StoreTable::merge(const StoreEntries& entries) {
  StoreEntries news;
  for (const StoreEntry& entry : entries) {
    if (merge_one(entry)) news.push_back(entry);
  }
  if (!news.empty()) draw_conclusions();
  return news;
}

bool StoreTable::merge_one(const StoreEntry& entry) {
  const auto [place, is_new] = entries_.try_emplace(key_of(entry), entry);
  StoreEntry merged = joined(place->second, entry);
  if (!is_new && merged == place->second) return false;
  if (!merged.is_whole_copy()) listed_copies_.insert(key_of_copy(merged));
  place->second = std::move(merged);
  for (const auto& [rank, epoch] : entry.ranks) {
    Epoch& highest = epochs_[{entry.job, rank}];
    highest = std::max(highest, epoch);
  }
  std::erase(recent_, place->first);
  recent_.push_back(place->first);
  if (recent_.size() > recent_max) recent_.pop_front();
  return true;
}

std::size_t StoreTable::count_departed(const StoreEntry& copy) const {
  return std::ranges::count_if(copy.ranks, [&](const RankEpoch& user) {
    return epochs_.at({copy.job, user.rank}) > user.epoch;
  });
}

// A rank takes all its files along, and they are synced before its move commits. So a copy is
// obsolete once all its ranks have left. A job's copies sort before its stores.
void StoreTable::draw_conclusions() {
  using enum StoreStage;
  for (auto& [key, entry] : entries_) {
    if (entry.stage >= obsolete) continue;
    if (!entry.ranks.empty() && count_departed(entry) == entry.ranks.size()) entry.stage = obsolete;
    const auto copy = entries_.find(key_of_copy(entry));
    if (copy != entries_.end() && (copy->second.stage == live || copy->second.stage == obsolete))
      entry.stage = std::max(entry.stage, copy->second.stage);
  }
}

StoreEntry StoreTable::latest(const StoreEntry& entry) const {
  const auto known = entries_.find(key_of(entry));
  return known != entries_.end() ? joined(known->second, entry) : entry;
}

// A copy stands in for its stores until they are known.
bool StoreTable::is_open(const StoreEntry& entry) const {
  using enum StoreStage;
  if (!entry.is_whole_copy()) return entry.stage != given_up && entry.stage != removed;
  return entry.stage < given_up && !listed_copies_.contains(key_of(entry));
}

// Without ranks, the source's word on a copy may be all that shows its stores to be obsolete.
bool StoreTable::is_spent(const StoreEntry& entry) const {
  if (!entry.is_whole_copy()) return entry.stage == StoreStage::removed;
  if (!entry.ranks.empty()) return count_departed(entry) == entry.ranks.size();
  return entry.stage == StoreStage::removed || listed_copies_.contains(key_of(entry));
}

void StoreTable::forget_spent_copies(const std::set<std::uint64_t>& except) {
  std::set<Key> staying;
  for (const auto& [key, entry] : entries_) {
    if (entry.copy == 0 || except.contains(entry.copy) || !is_spent(entry))
      staying.insert(key_of_copy(entry));
  }
  std::set<std::pair<JobId, std::string>> first_nodes;
  for (const auto& [key, entry] : entries_) {
    if (staying.contains(key_of_copy(entry))) first_nodes.emplace(entry.job, entry.first_node);
  }
  for (const auto& [key, entry] : entries_) {
    if (first_nodes.emplace(entry.job, entry.first_node).second) staying.insert(key_of_copy(entry));
  }
  std::erase_if(entries_, [&](auto& each) { return !staying.contains(key_of_copy(each.second)); });
  std::erase_if(listed_copies_, [&](const Key& key) { return !staying.contains(key); });
  std::erase_if(recent_, [&](const Key& key) { return !entries_.contains(key); });
}

template <class Predicate>
StoreEntries StoreTable::select(Predicate wanted) const {
  StoreEntries found;
  for (const auto& [key, entry] : entries_) {
    if (wanted(entry)) found.push_back(entry);
  }
  return found;
}

StoreEntries StoreTable::all() const {
  return select([](const StoreEntry&) { return true; });
}

StoreEntries StoreTable::open() const {
  return select([this](const StoreEntry& entry) { return is_open(entry); });
}

StoreEntries StoreTable::owed() const {
  return select([this](const StoreEntry& entry) {
    return entry.stage < StoreStage::given_up && is_open(entry);
  });
}

StoreEntries StoreTable::for_report() const {
  const auto matters = [this](const StoreEntry& entry) {
    return entry.stage < StoreStage::given_up || is_open(entry);
  };
  StoreEntries found = select(matters);
  for (const Key& key : recent_) {
    if (!matters(entries_.at(key))) found.push_back(entries_.at(key));
  }
  return found;
}

}  // namespace ferry::protocol::home
