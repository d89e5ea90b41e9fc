#include "image/keeper/namespaces.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/file.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

namespace ferry::image::keeper {
namespace {

constexpr int namespaces = CLONE_NEWPID | CLONE_NEWNS | CLONE_NEWUTS | CLONE_NEWTIME;

constexpr int claims_max = 100;

uid_t owner_of(int folder) {
  struct stat status{};
  fstat(folder, &status);
  return status.st_uid;
}

bool is_at(const std::string& path, int folder) {
  struct stat held{};
  struct stat named{};
  return fstat(folder, &held) == 0 && lstat(path.c_str(), &named) == 0 && held.st_nlink > 0 &&
         held.st_dev == named.st_dev && held.st_ino == named.st_ino;
}

Result<> write_setting(const std::string& path, const std::string& text) {
  const Fd file = FERRY_TRY(open_file(path, O_WRONLY));
  if (write(file.get(), text.data(), text.size()) < 0) return fail_errno("cannot write {}", path);
  return {};
}

Result<> enter_user_namespace() {
  const uid_t user = geteuid();
  const gid_t group = getegid();
  if (unshare(CLONE_NEWUSER) != 0) return fail_errno("cannot make a user namespace");
  FERRY_TRY(write_setting("/proc/self/setgroups", "deny"));
  FERRY_TRY(write_setting("/proc/self/uid_map", fmt::format("{0} {0} 1", user)));
  return write_setting("/proc/self/gid_map", fmt::format("{0} {0} 1", group));
}

std::string offset_line(clockid_t clock, Duration offset) {
  const auto seconds = std::chrono::floor<std::chrono::seconds>(offset);
  return fmt::format("{} {} {}\n", clock, seconds.count(), (offset - seconds).count());
}

// In a user namespace, the kernel insists that a new /proc treats access times as the old one does.
unsigned long access_time_flags() {
  struct statvfs old{};
  statvfs("/proc", &old);
  const unsigned long directories = (old.f_flag & ST_NODIRATIME) != 0 ? MS_NODIRATIME : 0;
  if ((old.f_flag & ST_NOATIME) != 0) return directories | MS_NOATIME;
  return directories | ((old.f_flag & ST_RELATIME) != 0 ? MS_RELATIME : MS_STRICTATIME);
}

}  // namespace

Result<Fd> claim_mount_point(const std::string& path) {
  // Until it is locked, a keeper that is ending may remove it.
  for (int attempt = 0; attempt < claims_max; ++attempt) {
    if (mkdir(path.c_str(), 0700) != 0 && errno != EEXIST)
      return fail_errno("cannot make {}", path);
    Result<Fd> folder = open_file(path, O_RDONLY | O_DIRECTORY | O_NOFOLLOW);
    if (!folder) continue;
    if (owner_of(folder->get()) != geteuid()) break;
    flock(folder->get(), LOCK_SH);
    if (is_at(path, folder->get())) return folder;
  }
  return fail("{} belongs to someone else; have it removed", path);
}

void release_mount_point(const std::string& path, Fd claim) {
  if (getpid() == 1) umount2(path.c_str(), MNT_DETACH);
  if (flock(claim.get(), LOCK_EX | LOCK_NB) == 0 && is_at(path, claim.get())) rmdir(path.c_str());
}

Result<> make_namespaces(const Identity& identity) {
  // Root needs no user namespace, and would lose its rights to other users' files in one.
  if (unshare(namespaces) != 0) {
    FERRY_TRY(enter_user_namespace());
    if (unshare(namespaces) != 0) return fail_errno("cannot make pid, mount and time namespaces");
  }
  return write_setting("/proc/self/timens_offsets",
                       offset_line(CLOCK_MONOTONIC, identity.clocks.monotonic) +
                           offset_line(CLOCK_BOOTTIME, identity.clocks.boottime));
}

Result<> furnish_namespaces(const Identity& identity, const std::string& scratch_folder) {
  // As a slave it still sees what the automounter mounts later.
  if (mount(nullptr, "/", nullptr, MS_REC | MS_SLAVE, nullptr) != 0) {
    return fail_errno("cannot make mounts private");
  }
  const unsigned long flags = MS_NOSUID | MS_NODEV | MS_NOEXEC | access_time_flags();
  if (mount("proc", "/proc", "proc", flags, nullptr) != 0) return fail_errno("cannot mount /proc");
  if (mount(scratch_folder.c_str(), identity.scratch_path.c_str(), nullptr, MS_BIND, nullptr) !=
      0) {
    return fail_errno("cannot mount {} on {}", scratch_folder, identity.scratch_path);
  }
  if (sethostname(identity.host_name.data(), identity.host_name.size()) != 0) {
    return fail_errno("cannot set the host name");
  }
  return {};
}

}  // namespace ferry::image::keeper
