// One end's list of a transfer's groups, and of those that have dropped out. A drop is for good, so
// the two ends agree by taking the union of their lists.
#pragma once

#include <map>
#include <set>

#include "protocol/move/timing.h"
#include "protocol/transfer/messages.h"

namespace ferry::protocol::transfer {

// Why a rank stays if `other`, which it must not be parted from, does so for `reason`.
std::string describe_staying(Rank other, const std::string& reason);

class Roster {
 public:
  Roster(std::vector<Members> groups, Duration retry);

  // Each returns whether the drop is new. A group that the transfer does not have is ignored.
  bool drop_here(const Drop& drop, Instant now);
  bool hear_drop(const Drop& drop);

  // Whether the other end is to be told now. That recurs until it has shown that it knows all.
  bool is_notice_due(Instant now) { return notices_.fires(now); }
  void delay_notices(Instant now) { notices_.start(now); }
  void stop_notices() { notices_.stop(); }
  Instant deadline() const { return notices_.due(); }

  const std::vector<Members>& groups() const { return groups_; }
  std::optional<GroupIndex> group_of(Rank rank) const;
  const Member& member(Rank rank) const;
  bool goes(Rank rank) const;
  std::vector<Rank> ranks_of(GroupIndex group) const;
  std::vector<GroupIndex> going() const;
  std::vector<Rank> going_ranks() const;
  bool is_empty() const { return drops_.size() == groups_.size(); }
  const Drop* find_drop(GroupIndex group) const;
  std::vector<Drop> drops() const;

 private:
  bool add(const Drop& drop);

  std::vector<Members> groups_;
  std::map<Rank, GroupIndex> group_of_;
  std::map<GroupIndex, Drop> drops_;  // only grows
  std::set<GroupIndex> known_there_;  // a subset of drops_
  move::Retry notices_;               // runs only while the two differ
};

}  // namespace ferry::protocol::transfer
