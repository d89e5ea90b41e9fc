#include "agent/hosting/rank_variables.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>

#include "protocol/rank_messages.h"

namespace ferry::agent {
namespace {

using Values = std::map<std::string, std::string, std::less<>>;

void set(Values& values, std::initializer_list<const char*> names, const auto& value) {
  for (const char* name : names) values[name] = fmt::to_string(value);
}

std::vector<Rank> first_ranks_of(const protocol::JobSpec& spec, NodeId node) {
  std::vector<Rank> ranks;
  for (Rank rank = 0; rank < spec.rank_count(); ++rank) {
    if (spec.first_nodes[rank] == node) ranks.push_back(rank);
  }
  return ranks;
}

bool is_in_slurm_allocation(const protocol::Program& program) {
  return std::ranges::any_of(program.environment,
                             [](const auto& entry) { return entry.starts_with("SLURM_JOB_ID="); });
}

Values values_for(const protocol::JobSpec& spec, Rank rank) {
  const NodeId node = spec.first_nodes[rank];
  const std::vector<Rank> local = first_ranks_of(spec, node);
  const auto local_rank = std::ranges::find(local, rank) - local.begin();
  Values values;
  set(values, {protocol::agent_socket_variable}, protocol::agent_socket_number);
  set(values, {protocol::rank_variable, "OMPI_COMM_WORLD_RANK", "PMI_RANK"}, rank);
  set(values, {protocol::size_variable, "OMPI_COMM_WORLD_SIZE", "OMPI_UNIVERSE_SIZE", "PMI_SIZE"},
      spec.rank_count());
  set(values, {"OMPI_COMM_WORLD_LOCAL_RANK", "OMPI_COMM_WORLD_NODE_RANK", "MPI_LOCALRANKID"},
      local_rank);
  set(values, {"OMPI_COMM_WORLD_LOCAL_SIZE", "MPI_LOCALNRANKS"}, local.size());
  // Scripts and libraries conclude from the rest that they run under Slurm.
  if (!is_in_slurm_allocation(spec.program)) return values;
  set(values, {"SLURM_PROCID"}, rank);
  set(values, {"SLURM_LOCALID"}, local_rank);
  set(values, {"SLURM_NODEID"}, node);
  set(values, {"SLURM_NTASKS", "SLURM_NPROCS"}, spec.rank_count());
  set(values, {"SLURM_GTIDS"}, fmt::format("{}", fmt::join(local, ",")));
  set(values, {"SLURMD_NODENAME"}, spec.nodes[node].name);
  return values;
}

}  // namespace

std::vector<std::string> environment_of(const protocol::JobSpec& spec, Rank rank) {
  const Values values = values_for(spec, rank);
  std::vector<std::string> environment = spec.program.environment;
  std::erase_if(environment, [&](std::string_view entry) {
    return values.contains(entry.substr(0, entry.find('=')));
  });
  for (const auto& [name, value] : values) environment.push_back(fmt::format("{}={}", name, value));
  return environment;
}

}  // namespace ferry::agent
