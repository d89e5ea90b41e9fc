#include "image/descriptors/lock_gap.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>

#include "image/files/sharers.h"
#include "image/keeper/copy_marks.h"
#include "image/proc.h"

namespace ferry::image {
namespace {

// A flock is lost when its upgrade fails, and a descriptor that only writes can share no other
// kind.
bool can_be_free(const Descriptor& descriptor, const Lock& lock) {
  return lock.needs_fence() &&
         (lock.kind == Lock::Kind::flock || (descriptor.flags & O_ACCMODE) == O_WRONLY);
}

// Stand-in nodes have other agents and their ranks on this host. The lock fence holds those back,
// but no rank of another job.
bool is_of_job(int pid, const std::string& job) {
  return inode_at(proc_path(pid, "exe"), AT_STATX_DONT_SYNC) ==
             inode_at(proc_path(getpid(), "exe"), AT_STATX_DONT_SYNC) ||
         read_link(seen_by(pid, keeper::job_path)) == job;
}

bool has_open(int pid, const std::string& path, const std::optional<Inode>& inode) {
  return std::ranges::any_of(list_proc(pid, "fd").value_or(std::vector<int>()), [&](int number) {
    const std::string link = proc_path(pid, fmt::format("fd/{}", number));
    return read_link(link) == path && inode_at(link, AT_STATX_DONT_SYNC) == inode;
  });
}

}  // namespace

Result<> check_no_outsider_at_gap(int pid, const Descriptor& descriptor, HostSurvey& host,
                                  const AcceptedLosses& accepted) {
  const auto lock = std::ranges::find_if(
      descriptor.locks, [&](const Lock& each) { return can_be_free(descriptor, each); });
  if (lock == descriptor.locks.end() || accepted.has(Loss::lock_gap)) return {};
  const std::optional<Inode> inode =
      inode_at(proc_path(pid, fmt::format("fd/{}", descriptor.number)), AT_STATX_DONT_SYNC);
  const std::string job = read_link(seen_by(pid, keeper::job_path)).value_or("");
  for (const int other : host.possible_holders(lock->path)) {
    if (pid_namespace_of(other) == pid_namespace_of(pid) || is_of_job(other, job) ||
        !has_open(other, lock->path, inode))
      continue;
    Result<> refusal =
        accepted.check(Loss::lock_gap,
                       "it has locked {}, which process {} outside the job has open, "
                       "and could take while the lock changes hosts",
                       lock->path, other);
    refusal.error().transient = true;
    return refusal;
  }
  return {};
}

}  // namespace ferry::image
