#include "protocol/group.h"

#include <map>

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

}  // namespace ferry::protocol
