#include "agent/drained_boot.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "agent/boot.h"
#include "agent/host_duty.h"
#include "base/fd.h"
#include "base/kernel_time.h"

namespace ferry::agent {
namespace {

const char* directory_of_notes(bool on_disk) {
  return on_disk ? "/tmp" : "/run/lock";
}

std::string path_of_note(bool on_disk, uid_t user) {
  return fmt::format("{}/ferry-drained-{:x}-{}-{}", directory_of_notes(on_disk), boot_number(),
                     user, network_namespace_cookie());
}

std::string path_of_undrain_note(bool on_disk, uid_t user) {
  return fmt::format("{}/ferry-undrained-{:x}-{}-{}", directory_of_notes(on_disk), boot_number(),
                     user, network_namespace_cookie());
}

std::string path_of_jobs_note(JobId job) {
  return fmt::format("{}-{:x}", path_of_undrain_note(false, geteuid()), job);
}

std::optional<uid_t> owner_of(const std::string& path) {
  struct stat status{};
  return lstat(path.c_str(), &status) == 0 ? std::optional(status.st_uid) : std::nullopt;
}

// Returns the file's owner. The kernel's own time for a file lags by up to a tick.
std::optional<uid_t> touch(const std::string& path) {
  std::ignore = open_file(path, O_WRONLY | O_CREAT | O_EXCL);
  const std::optional<uid_t> owner = owner_of(path);
  const timespec now = to_timespec(unix_time());
  if (owner == geteuid())
    utimensat(AT_FDCWD, path.c_str(), std::array{now, now}.data(), AT_SYMLINK_NOFOLLOW);
  return owner;
}

std::optional<Duration> time_of(const std::string& path, uid_t owner) {
  struct stat status{};
  if (lstat(path.c_str(), &status) != 0 || status.st_uid != owner) return std::nullopt;
  return to_duration(status.st_mtim);
}

// Of root or of this user.
bool has_note_after(std::string (*path_of)(bool, uid_t), std::optional<Duration> time) {
  const auto has_one = [&](uid_t user) {
    return time_of(path_of(false, user), user) > time || time_of(path_of(true, user), user) > time;
  };
  return has_one(0) || has_one(geteuid());
}

}  // namespace

Result<> note_drained_boot(bool may_use_disk) {
  Result<> outcome;
  for (const bool on_disk : {false, true}) {
    if (on_disk && !may_use_disk) break;
    const std::string path = path_of_note(on_disk, geteuid());
    const std::optional<uid_t> owner = touch(path);
    if (owner == geteuid()) return {};
    if (owner) {
      outcome = fail(
          "a job that has left this host could return, since {} belongs to user {}; have that file "
          "removed",
          path, *owner);
    }
  }
  return outcome;
}

void forget_drained_boot() {
  for (const bool on_disk : {false, true}) unlink(path_of_note(on_disk, geteuid()).c_str());
  for (const bool on_disk : {false, true}) {
    const std::string path = path_of_undrain_note(on_disk, geteuid());
    if (touch(path) == geteuid()) return;
  }
}

bool was_undrained_after(Duration time) {
  return has_note_after(path_of_undrain_note, time);
}

void exempt_from_drained_boot(JobId job) {
  touch(path_of_jobs_note(job));
}

bool is_boot_drained(JobId job) {
  return has_note_after(path_of_note, time_of(path_of_jobs_note(job), geteuid()));
}

// In one line, since the login shell may be csh.
std::vector<std::string> unless_boot_is_drained() {
  const std::string script =
      R"sh(boot=$(sed 's/-.*//; s/^0*//' /proc/sys/kernel/random/boot_id 2>/dev/null); )sh"
      R"sh(for user in 0 $(id -u); do for place in /run/lock /tmp; do )sh"
      R"sh(if stat -c %u "$place/ferry-drained-$boot-$user"-* 2>/dev/null | grep -qx "$user"; then )sh"
      R"sh(echo 'it was drained in this boot' >&2; exit 1; fi; done; done; )sh"
      R"sh(exec env "$@")sh";
  return {"/bin/sh", "-c", script, "sh"};
}

}  // namespace ferry::agent
