#include "agent/hosting/rank_variables.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>

#include "agent/hosting/scratch_directories.h"
#include "base/agent_socket.h"
#include "base/gpu_binding.h"
#include "base/installation.h"
#include "base/restart.h"
#include "base/scratch_variable.h"
#include "base/text.h"
#include "image/keeper/orders.h"
#include "image/path_text.h"
#include "protocol/group.h"
#include "protocol/mpi_variables.h"
#include "protocol/rank_messages.h"
#include "protocol/release.h"
#include "protocol/submitted_job.h"
#include "protocol/topic.h"
#include "scheduler/node_variables.h"

namespace ferry::agent {
namespace {

using Values = std::map<std::string, std::string, std::less<>>;

void set(Values& values, std::initializer_list<const char*> names, const auto& value) {
  for (const char* name : names) values[name] = fmt::to_string(value);
}

std::optional<std::string_view> find_value(const protocol::Part& part, std::string_view name) {
  for (const std::string_view entry : part.environment) {
    const std::size_t equals = entry.find('=');
    if (entry.substr(0, equals) == name) return entry.substr(equals + 1);
  }
  return std::nullopt;
}

// A container's image has its programs and libraries in directories that the launcher has not seen.
void add_search_paths_of_agent(const protocol::Part& part, Values& values) {
  for (const char* name : {"PATH", "LD_LIBRARY_PATH"}) {
    const char* agents = std::getenv(name);
    const std::vector<std::string_view> known = split(find_value(part, name).value_or(""), ":");
    std::vector<std::string_view> directories = split(agents != nullptr ? agents : "", ":");
    std::erase_if(directories, [&](auto entry) { return std::ranges::count(known, entry) > 0; });
    if (directories.empty()) continue;
    if (!known.empty()) directories.push_back(*find_value(part, name));
    values[name] = fmt::to_string(fmt::join(directories, ":"));
  }
}

// As under mpirun's daemon, ranks get what only their node's login has set. The login has ended by
// then, and with it all that belongs to its session. The launcher has set MPI up for all nodes.
void add_variables_of_login(protocol::Part& part) {
  static const auto left_out = split(
      "DBUS_SESSION_ DISPLAY= KRB5CCNAME= SSH_ TMPDIR= XDG_RUNTIME_DIR= XDG_SESSION_ FERRY_ "
      "FI_PROVIDER GLIBC_TUNABLES= I_MPI_ LD_AUDIT= MPIR_CVAR_ OMPI_ PMI_ PMIX_",
      " ");
  if (std::getenv(protocol::after_login_variable) == nullptr) return;
  for (const std::string& entry : own_environment()) {
    const auto begins = [&](std::string_view prefix) { return entry.starts_with(prefix); };
    if (std::ranges::none_of(left_out, begins) &&
        !find_value(part, entry.substr(0, entry.find('='))))
      part.environment.push_back(entry);
  }
}

void add_pointer_directory(const DeclaredDirectories& declared, Values& values) {
  const auto stays = [&](const char* path) {
    return image::is_within_any(path, declared.same_everywhere);
  };
  if (!stays("/dev/shm")) return;
  for (const char* path : {"/tmp", "/var/tmp"}) {
    if (!stays(path)) return set(values, {pointer_directory_variable}, path);
  }
}

// Of `values`, only those that the scheduler and the node have no part in are ferry's.
void describe_for_submitted_jobs(const protocol::Part& part, Values& values) {
  std::string added(find_value(part, protocol::added_names_variable).value_or(""));
  for (const auto& [name, value] : values) {
    if (!find_value(part, name) && name != "TMPDIR" && !name.ends_with("PATH")) added += ":" + name;
  }
  values[protocol::added_names_variable] = added;
  std::string& job = values[protocol::batch_job_variable];
  for (const char* name : protocol::batch_job_names) {
    if (const auto id = find_value(part, name)) job += fmt::format(":{}={}:", name, *id);
  }
}

void bind_gpus(const protocol::Part& part, const protocol::Seat& seat, Values& values) {
  constexpr const char* name = "CUDA_VISIBLE_DEVICES";
  const auto text = find_value(part, gpu_binding_variable);
  const auto of_node = find_value(part, name);
  if (!text || !of_node) return;
  values[name] =
      GpuBinding::parse(*text).value_or(GpuBinding()).share_of(seat.local_rank, *of_node);
}

Values values_for(const protocol::JobSpec& spec, const protocol::Part& part, Rank rank,
                  const protocol::Seat& seat) {
  const NodeId node = spec.first_nodes[rank];
  Values values;
  if (!spec.agents.prefix.empty()) add_search_paths_of_agent(part, values);
  // Ranks inherit it from mpirun's daemon too. A site may have set it because /tmp is small.
  if (inherits_tmpdir(part)) set(values, {"TMPDIR"}, tmpdir_of_node());
  add_pointer_directory(spec.declared, values);
  bind_gpus(part, seat, values);
  set(values, {protocol::application_variable}, spec.program_of(rank).application);
  set(values, {protocol::agent_socket_variable}, agent_socket_number);
  set(values, {wire_version_variable}, protocol::wire_version);
  set(values, {protocol::kept_release_variable}, copy_of_installation());
  set(values, {protocol::link_variable}, spec.native ? "tcp" : spec.link);
  set(values, {protocol::rank_variable, "OMPI_COMM_WORLD_RANK", "PMI_RANK"}, rank);
  if (find_value(part, "PMIX_RANK")) set(values, {"PMIX_RANK"}, rank);
  set(values,
      {protocol::size_variable, "OMPI_COMM_WORLD_SIZE", "OMPI_UNIVERSE_SIZE", "OMPI_WORLD_SIZE",
       "PMI_SIZE"},
      spec.rank_count());
  set(values, {protocol::first_node_variable}, node);
  set(values, {protocol::neighbours_variable}, fmt::format("{}", fmt::join(seat.neighbours, ",")));
  set(values, {protocol::group_variable},
      protocol::group_of(spec, rank).only.value_or(seat.neighbours.front()));
  set(values, {"OMPI_COMM_WORLD_LOCAL_RANK", "OMPI_COMM_WORLD_NODE_RANK", "MPI_LOCALRANKID"},
      seat.local_rank);
  set(values, {"OMPI_COMM_WORLD_LOCAL_SIZE", "OMPI_WORLD_LOCAL_SIZE", "MPI_LOCALNRANKS"},
      seat.neighbours.size());
  set(values, {"PMI_HOSTNAME"}, spec.nodes[node].name);
  describe_for_submitted_jobs(part, values);
  // Scripts and libraries conclude from the rest that they run under Slurm.
  if (!find_value(part, "SLURM_JOB_ID") && !find_value(part, "SLURM_NTASKS")) return values;
  set(values, {"SLURM_PROCID"}, rank);
  set(values, {"SLURM_LOCALID"}, seat.local_rank);
  set(values, {"SLURM_NODEID"}, seat.host_index);
  set(values, {"SLURM_NTASKS", "SLURM_NPROCS"}, spec.rank_count());
  set(values, {"SLURM_GTIDS"}, fmt::format("{}", fmt::join(seat.neighbours, ",")));
  set(values, {"SLURM_TASK_PID"}, image::keeper::own_pid_marker);
  set(values, {"SLURMD_NODENAME"}, spec.nodes[node].name);
  return values;
}

}  // namespace

bool inherits_tmpdir(const protocol::Part& part) {
  return find_value(part, "TMPDIR").value_or("").empty() && !tmpdir_of_node().empty();
}

protocol::Part part_on_this_node(const protocol::JobSpec& spec, Rank rank) {
  protocol::Part part = spec.part_of(rank);
  part.environment =
      scheduler::with_variables_of_node(std::move(part.environment), !spec.agents.prefix.empty());
  add_variables_of_login(part);
  return part;
}

std::string temporary_directory_of(const protocol::JobSpec& spec, Rank rank) {
  const protocol::Part part = part_on_this_node(spec, rank);
  const std::string_view chosen = find_value(part, "TMPDIR").value_or("");
  if (chosen.starts_with('/')) return std::string(chosen);
  return tmpdir_of_node().empty() ? "/tmp" : tmpdir_of_node();
}

std::vector<std::string> environment_of(const protocol::JobSpec& spec, Rank rank,
                                        const protocol::Seat& seat) {
  protocol::Part part = part_on_this_node(spec, rank);
  const Values values = values_for(spec, part, rank, seat);
  std::vector<std::string> environment = std::move(part.environment);
  std::erase_if(environment, [&](std::string_view entry) {
    return values.contains(entry.substr(0, entry.find('=')));
  });
  for (const auto& [name, value] : values) environment.push_back(fmt::format("{}={}", name, value));
  return environment;
}

}  // namespace ferry::agent
