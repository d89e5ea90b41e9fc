// A group is the ranks that began on one node. They may share that node's files and caches, so they
// change hosts together. With --independent-ranks each rank is a group.
#pragma once

#include <span>
#include <vector>

#include "protocol/job_spec.h"

namespace ferry::protocol {

// Never changes while the job runs.
struct GroupId {
  NodeId home = 0;           // the node on which its ranks began
  std::optional<Rank> only;  // with --independent-ranks
  auto operator<=>(const GroupId&) const = default;
};

// Those of a group's ranks that a caller has asked about.
struct Group {
  GroupId id;
  std::vector<Rank> ranks;  // in the caller's order; never empty
};

GroupId group_of(const JobSpec& spec, Rank rank);

// Sorts the ranks into their groups, in the order of the ids.
std::vector<Group> groups_of(const JobSpec& spec, std::span<const Rank> ranks);

// Whether ranks that began on one node may go to different disks, by a move that accepts these
// losses.
bool may_part_groups(const JobSpec& spec, const std::vector<std::string>& accepted);

// The most of these ranks that every move must keep together.
std::uint32_t largest_group(const JobSpec& spec, std::span<const Rank> ranks);

}  // namespace ferry::protocol
