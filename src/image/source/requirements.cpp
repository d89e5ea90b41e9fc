#include "image/source/requirements.h"

#include <algorithm>

#include "image/file_ids/guest_memory.h"
#include "image/files/notes.h"
#include "image/files/scratch.h"
#include "image/proc.h"

namespace ferry::image {
namespace {

Result<> add_needs(const InspectedProcess& process, Requirements& needs) {
  const int pid = process.member.host_pid;
  for (const Descriptor& descriptor : process.resources.descriptors) {
    const auto* named = std::get_if<OpenPath>(&descriptor.target);
    if (named != nullptr && !named->path.starts_with("/proc/")) needs.paths.push_back(named->path);
  }
  const Protections protections = protections_in(process.resources.layout);
  needs.memory.protections.guards |= protections.guards;
  needs.memory.protections.seals |= protections.seals;
  needs.highest_thread_id = std::max(needs.highest_thread_id, FERRY_TRY(highest_thread_id(pid)));
  const Limits limits = FERRY_TRY(read_limits(pid));
  for (std::size_t i = 0; i < limits.size(); ++i)
    needs.host.limits[i].hard = std::max(needs.host.limits[i].hard, limits[i].hard);
  return {};
}

// One that is still being loaded does not yet show which features it may use.
std::vector<int> loaded_processes(const Inspection& found) {
  std::vector<int> pids;
  for (const auto& [member, resources] : found.processes) {
    const auto memory = RemoteMemory::open(member.host_pid);
    if (member.is_main ||
        (memory && !is_loading_guest(*memory) && has_own_program(member.host_pid)))
      pids.push_back(member.host_pid);
  }
  return pids;
}

Result<TreeNodes> lineage_of(const Inspection& found, std::int32_t first_pid) {
  TreeMembers lineage;
  for (const auto& [member, resources] : found.processes) {
    if (!member.is_main && (member.is_wrapper || member.node.pid == first_pid))
      lineage.push_back(member);
  }
  lineage.push_back(found.processes.front().member);
  TreeNodes nodes = FERRY_TRY(read_mmap_bases(lineage));
  if (nodes.front().pid != first_pid) {
    nodes.insert(nodes.begin(),
                 {.pid = first_pid, .wait_status = 0, .mmap_base = nodes.front().mmap_base});
  }
  return nodes;
}

// Only the walk will tell. Another user's file travels too if it is in a directory of the user's.
bool may_be_carried(int pid, const File& file) {
  if (file.networked || is_system_path(file.path, geteuid() != 0)) return false;
  for (std::string path = file.path; path != "/"; path = parent_of(path)) {
    struct stat status{};
    const std::string seen = seen_by(pid, path);
    if (access(seen.c_str(), W_OK) == 0 ||
        (stat(seen.c_str(), &status) == 0 && status.st_uid == geteuid()))
      return true;
  }
  return false;
}

}  // namespace

Result<Requirements> requirements_of(const Process::State& rank, const Inspection& found) {
  const TreeMember& main = found.processes.front().member;
  const int keeper_pid = rank.kept->keeper_pid();
  Requirements needs{.identity = *rank.identity, .accepted = rank.accepted, .files = found.files};
  for (File& file : needs.files.files)
    file.carried = file.kind == FileKind::named && may_be_carried(main.host_pid, file);
  for (HeldDirectory& held : needs.files.held_directories)
    held.file.carried = may_be_carried(main.host_pid, held.file);
  needs.cpu = current_cpu_needs(loaded_processes(found), rank.cpu);
  needs.memory.topology = read_topology(rank.cpus);
  needs.host.inherited = FERRY_TRY(read_inherited_properties(keeper_pid));
  needs.host.network_mounts = network_mounts(FERRY_TRY(read_mounts(keeper_pid)));
  needs.host.ipc = find_usable_ipc();
  needs.scratch = measure_scratch(main.host_pid, rank.identity->scratch_path);
  needs.lineage = FERRY_TRY(lineage_of(found, rank.identity->pid));
  for (const InspectedProcess& process : found.processes)
    FERRY_TRY(look_at_running(process.member, [&] { return add_needs(process, needs); }));
  return needs;
}

std::uint64_t memory_to_book(const Inspection& found) {
  std::uint64_t bytes = 0;
  for (const auto& [member, resources] : found.processes)
    bytes += memory_to_book(member.host_pid, resources.layout);
  return bytes;
}

}  // namespace ferry::image
