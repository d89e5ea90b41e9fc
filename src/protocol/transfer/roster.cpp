#include "protocol/transfer/roster.h"

#include <fmt/core.h>

namespace ferry::protocol::transfer {

std::string describe_staying(Rank other, const std::string& reason) {
  return fmt::format("it moves together with rank {}, which stays{}{}", other,
                     reason.empty() ? "" : ": ", reason);
}

Roster::Roster(std::vector<Members> groups, Duration retry)
    : groups_(std::move(groups)), notices_(retry) {
  for (GroupIndex group = 0; group < groups_.size(); ++group) {
    for (const Member& member : groups_[group]) group_of_[member.rank] = group;
  }
}

bool Roster::add(const Drop& drop) {
  return drop.group < groups_.size() && drops_.try_emplace(drop.group, drop).second;
}

bool Roster::drop_here(const Drop& drop, Instant now) {
  if (!add(drop)) return false;
  notices_.start_at_once(now);
  return true;
}

bool Roster::hear_drop(const Drop& drop) {
  const bool is_new = add(drop);
  if (drops_.contains(drop.group)) known_there_.insert(drop.group);
  if (known_there_.size() == drops_.size()) notices_.stop();
  return is_new;
}

std::optional<GroupIndex> Roster::group_of(Rank rank) const {
  const auto found = group_of_.find(rank);
  return found == group_of_.end() ? std::nullopt : std::optional(found->second);
}

const Member& Roster::member(Rank rank) const {
  return *std::ranges::find(groups_[group_of_.at(rank)], rank, &Member::rank);
}

bool Roster::goes(Rank rank) const {
  const std::optional<GroupIndex> group = group_of(rank);
  return group && !drops_.contains(*group);
}

std::vector<Rank> Roster::ranks_of(GroupIndex group) const {
  std::vector<Rank> ranks;
  for (const Member& member : groups_.at(group)) ranks.push_back(member.rank);
  return ranks;
}

std::vector<GroupIndex> Roster::going() const {
  std::vector<GroupIndex> going;
  for (GroupIndex group = 0; group < groups_.size(); ++group) {
    if (!drops_.contains(group)) going.push_back(group);
  }
  return going;
}

std::vector<Rank> Roster::going_ranks() const {
  std::vector<Rank> ranks;
  for (const auto& [rank, group] : group_of_) {
    if (!drops_.contains(group)) ranks.push_back(rank);
  }
  return ranks;
}

const Drop* Roster::find_drop(GroupIndex group) const {
  const auto found = drops_.find(group);
  return found == drops_.end() ? nullptr : &found->second;
}

std::vector<Drop> Roster::drops() const {
  std::vector<Drop> drops;
  drops.reserve(drops_.size());
  for (const auto& [group, drop] : drops_) drops.push_back(drop);
  return drops;
}

}  // namespace ferry::protocol::transfer
