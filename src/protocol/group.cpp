#include "protocol/group.h"

#include <algorithm>
#include <map>

#include "base/loss.h"

namespace ferry::protocol {

GroupId group_of(const JobSpec& spec, Rank rank) {
  GroupId id{.home = spec.first_nodes.at(rank)};
  if (spec.independent_ranks) id.only = rank;
  return id;
}

std::vector<Group> groups_of(const JobSpec& spec, std::span<const Rank> ranks) {
  std::map<GroupId, std::vector<Rank>> members;
  for (const Rank rank : ranks) members[group_of(spec, rank)].push_back(rank);
  std::vector<Group> groups;
  groups.reserve(members.size());
  for (auto& [id, own] : members) groups.push_back({id, std::move(own)});
  return groups;
}

bool may_part_groups(const JobSpec& spec, const std::vector<std::string>& accepted) {
  return spec.independent_ranks || std::ranges::count(accepted, local_sharing_name) > 0;
}

std::uint32_t largest_group(const JobSpec& spec, std::span<const Rank> ranks) {
  std::size_t most = 0;
  for (const Group& group : groups_of(spec, ranks)) most = std::max(most, group.ranks.size());
  return may_part_groups(spec, spec.accepted) ? std::min<std::size_t>(most, 1) : most;
}

}  // namespace ferry::protocol
