// All that one party knows about stores. Entries merge in any order and any number of times, and
// none is ever taken back. So a party that knows little can only take too much for outstanding.
// That also holds for a party that has forgotten its spent copies.
#pragma once

#include <deque>
#include <map>
#include <set>
#include <tuple>

#include "protocol/home/store_entry.h"

namespace ferry::protocol::home {

using StoreEntries = std::vector<StoreEntry>;

class StoreTable {
 public:
  // Returns those that were news.
  StoreEntries merge(const StoreEntries& entries);
  StoreEntry latest(const StoreEntry& entry) const;          // the entry itself if it is not known
  std::size_t count_departed(const StoreEntry& copy) const;  // its ranks that have a later copy

  StoreEntries all() const;
  StoreEntries open() const;  // those that may still be on a disk; while any is, the record stays
  StoreEntries owed() const;  // those of them for which a first node waits
  StoreEntries for_report() const;  // the open ones, their copies, and the latest to have changed

  // A copy is spent if its stores are removed, and it is the latest of no rank. One copy of each
  // first node stays in any case, since that shows that the node's files have been away.
  void forget_spent_copies(const std::set<std::uint64_t>& except);
  bool knows(const StoreEntry& entry) const { return entries_.contains(key_of(entry)); }
  std::size_t size() const { return entries_.size(); }

 private:
  // A store is known by its path alone, since nodes that share a disk can both find it.
  using Key = std::tuple<JobId, std::string, std::uint64_t, std::string>;
  static Key key_of(const StoreEntry& entry);
  static Key key_of_copy(const StoreEntry& entry);

  bool merge_one(const StoreEntry& entry);
  void draw_conclusions();
  bool is_open(const StoreEntry& entry) const;
  bool is_spent(const StoreEntry& entry) const;
  template <class Predicate>
  StoreEntries select(Predicate wanted) const;

  std::map<Key, StoreEntry> entries_;
  std::set<Key> listed_copies_;                     // those of which some store is known
  std::map<std::pair<JobId, Rank>, Epoch> epochs_;  // the highest in any copy
  std::deque<Key> recent_;
};

StoreEntry at_stage(StoreEntry entry, StoreStage stage);

}  // namespace ferry::protocol::home
