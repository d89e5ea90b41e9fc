#include "image/obstacle_check.h"

#include <fcntl.h>

#include "image/descriptors/table.h"
#include "image/memory/mappings.h"
#include "image/proc.h"
#include "image/source/process_checks.h"

namespace ferry::image {
namespace {

bool is_file_or_directory(const std::string& link, std::string_view name) {
  struct statx status{};
  if (!name.starts_with('/')) return false;
  if (statx(AT_FDCWD, link.c_str(), AT_STATX_DONT_SYNC, STATX_TYPE, &status) != 0) return true;
  return (S_ISREG(status.stx_mode) && !is_message_queue(link, name)) || S_ISDIR(status.stx_mode);
}

}  // namespace

Result<> ObstacleCheck::run(Process& process, const AcceptedLosses& accepted, NfsWriters& writers,
                            NextMount next_mount) {
  const Process::State& state = process.state();
  const TreeMembers members = FERRY_TRY(state.list_tree());
  std::erase_if(movable_descriptors_, [&](const auto& entry) {
    return std::ranges::count(members, entry.first, &TreeMember::host_pid) == 0;
  });
  for (const TreeMember& member : live_members(members))
    FERRY_TRY(
        look_at_running(member, [&] { return check_member(state, member.host_pid, accepted); }));
  FERRY_TRY(check_shape(members));
  for (const SharedWrite& write :
       writers.unlocked_shared_files(process.keeper_pid(), state.identity->started))
    FERRY_TRY(check_separation(write, accepted));
  if (accepted.has(Loss::fuse)) return {};
  return check_fuse_uses(list_fuse_uses(process.keeper_pid()), next_mount, accepted);
}

Result<> ObstacleCheck::check_member(const Process::State& rank, int pid,
                                     const AcceptedLosses& accepted) {
  std::vector<int> numbers;
  std::string names;
  for (const int number : FERRY_TRY(list_proc(pid, "fd"))) {
    const std::string link = proc_path(pid, fmt::format("fd/{}", number));
    const Result<std::string> name = read_link(link);
    if (!name || is_file_or_directory(link, *name)) continue;
    numbers.push_back(number);
    names += *name;
  }
  FERRY_TRY(check_with_keeper(rank, pid, accepted));
  if (names != movable_descriptors_[pid])
    FERRY_TRY(check_descriptors(pid, rank.external_fds, numbers));
  movable_descriptors_[pid] = std::move(names);
  return check_mapping_kinds(pid);
}

Result<> ObstacleCheck::check_with_keeper(const Process::State& process, int pid,
                                          const AcceptedLosses& accepted) {
  const int keeper_pid = process.kept->keeper_pid();
  if (std::exchange(inherited_from_pid_, 0) != keeper_pid)
    inherited_ = FERRY_TRY(read_inherited_properties(keeper_pid));
  FERRY_TRY(check_process(process, pid, inherited_, accepted));
  inherited_from_pid_ = keeper_pid;
  return {};
}

}  // namespace ferry::image
