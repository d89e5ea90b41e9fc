#include "image/keeper/namespaces.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <filesystem>

#include "base/fd.h"
#include "image/files/lock_gate_file.h"
#include "image/files/notes.h"

namespace ferry::image::keeper {
namespace {

namespace fs = std::filesystem;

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

// In a user namespace, the kernel requires that a new /proc treats access times as the old one
// does.
unsigned long access_time_flags() {
  struct statvfs old{};
  statvfs("/proc", &old);
  const unsigned long directories = (old.f_flag & ST_NODIRATIME) != 0 ? MS_NODIRATIME : 0;
  if ((old.f_flag & ST_NOATIME) != 0) return directories | MS_NOATIME;
  return directories | ((old.f_flag & ST_RELATIME) != 0 ? MS_RELATIME : MS_STRICTATIME);
}

Result<> bind_mount(const fs::path& from, const fs::path& to) {
  std::error_code unknown;  // the mount reports it
  const int made =
      fs::is_directory(from, unknown) ? mkdir(to.c_str(), 0) : mknod(to.c_str(), S_IFREG, 0);
  if (made != 0 || mount(from.c_str(), to.c_str(), nullptr, MS_BIND | MS_REC, nullptr) != 0) {
    return fail_errno("cannot mount {}", to.native());
  }
  return {};
}

Result<> mount_memory(const char* path, const std::string& options) {
  if (mkdir(path, 0) == 0 && mount("ferry", path, "tmpfs", 0, options.c_str()) == 0) return {};
  return fail_errno("cannot mount {}", path);
}

// A process that has become another user's still needs the order of listings.
Result<> mount_notes() {
  FERRY_TRY(mount_memory(notes_directory, fmt::format("mode=711,nr_inodes={},size={}",
                                                      note_count_max, note_pages_bytes_max)));
  constexpr mode_t mode = S_IRUSR | S_IWUSR;
  if (mknod(lock_gate_path, S_IFREG, 0) == 0 && chmod(lock_gate_path, mode) == 0) return {};
  return fail_errno("cannot make {}", lock_gate_path);
}

Result<> mount_scratch(const std::string& path) {
  if (mkdir(scratch_mount, 0) != 0 || chmod(scratch_mount, 0755) != 0)
    return fail_errno("cannot make {}", scratch_mount);
  return mount_memory(path.c_str(), "mode=700");
}

// Mounts the scratch directory at a path where the user cannot create names. In this namespace
// only, /var/local is covered by a read-only copy with three more entries: `scratch_mount`,
// `notes_directory` and `guest_mount`.
Result<> mount_in_new_tree(const std::string& path) {
  const fs::path parent = fs::path(scratch_mount).parent_path();
  const Fd covered = FERRY_TRY(open_file(parent, O_PATH | O_DIRECTORY));
  if (mount("ferry", parent.c_str(), "tmpfs", 0, "mode=755") != 0) {
    return fail_errno("cannot mount on {}", parent.native());
  }
  FERRY_TRY(mount_scratch(path));
  FERRY_TRY(mount_notes());
  FERRY_TRY(mount_memory(guest_mount, "mode=755"));
  std::error_code error;
  const fs::directory_iterator entries(fmt::format("/proc/self/fd/{}", covered.get()), error);
  if (error && error != std::errc::permission_denied)
    return fail("cannot list {}: {}", parent.native(), error.message());
  for (const auto& entry : entries) {
    const fs::path twin = parent / entry.path().filename();
    if (twin == scratch_mount || twin == notes_directory || twin == guest_mount) continue;
    if (entry.is_symlink(error)) {
      fs::copy_symlink(entry, twin, error);
    } else {
      FERRY_TRY(bind_mount(entry, twin));
    }
  }
  // Otherwise root's programs could write files there that nobody would ever see.
  if (mount(nullptr, parent.c_str(), nullptr, MS_REMOUNT | MS_RDONLY, nullptr) == 0) return {};
  return fail_errno("cannot make {} read-only", parent.native());
}

}  // namespace

Result<> make_namespaces(const Identity& identity) {
  // Root needs no user namespace, and would lose its rights to other users' files in one.
  if (unshare(rank_namespaces) != 0) {
    FERRY_TRY(enter_user_namespace());
    if (unshare(rank_namespaces) != 0)
      return fail_errno("cannot make pid, mount and time namespaces");
  }
  return set_clock_offsets(identity.clocks);
}

Result<> set_clock_offsets(const ClockOffsets& clocks) {
  return write_setting("/proc/self/timens_offsets",
                       offset_line(CLOCK_MONOTONIC, clocks.monotonic) +
                           offset_line(CLOCK_BOOTTIME, clocks.boottime));
}

Result<> set_up_namespaces(const Identity& identity) {
  // As a slave mount, it still sees what the automounter mounts later.
  if (mount(nullptr, "/", nullptr, MS_REC | MS_SLAVE, nullptr) != 0) {
    return fail_errno("cannot make mounts private");
  }
  const unsigned long flags = MS_NOSUID | MS_NODEV | MS_NOEXEC | access_time_flags();
  if (mount("proc", "/proc", "proc", flags, nullptr) != 0) return fail_errno("cannot mount /proc");
  FERRY_TRY(mount_in_new_tree(identity.scratch_path));
  if (sethostname(identity.host_name.data(), identity.host_name.size()) != 0) {
    return fail_errno("cannot set the host name");
  }
  return {};
}

}  // namespace ferry::image::keeper
