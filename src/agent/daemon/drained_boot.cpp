#include "agent/daemon/drained_boot.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "agent/boot.h"
#include "agent/host_duty.h"
#include "base/fd.h"

namespace ferry::agent {
namespace {

// The jobs of ferry 0.2.0 look for this one.
std::string path_of_older_note(bool on_disk, uid_t user) {
  return fmt::format("{}/ferry-drained-{:x}-{}", on_disk ? "/tmp" : "/run/lock", boot_number(),
                     user);
}

std::string path_of_note(bool on_disk, uid_t user) {
  return fmt::format("{}-{}", path_of_older_note(on_disk, user), network_namespace_cookie());
}

std::optional<uid_t> owner_of(const std::string& path) {
  struct stat status{};
  return lstat(path.c_str(), &status) == 0 ? std::optional(status.st_uid) : std::nullopt;
}

bool has_note_of(uid_t user) {
  return owner_of(path_of_note(false, user)) == user || owner_of(path_of_note(true, user)) == user;
}

}  // namespace

Result<> note_drained_boot(bool may_use_disk) {
  Result<> outcome;
  for (const bool on_disk : {false, true}) {
    if (on_disk && !may_use_disk) break;
    const std::string path = path_of_note(on_disk, geteuid());
    std::ignore = open_file(path, O_WRONLY | O_CREAT | O_EXCL);
    const std::optional<uid_t> owner = owner_of(path);
    if (owner == geteuid()) {
      std::ignore = link(path.c_str(), path_of_older_note(on_disk, geteuid()).c_str());
      return {};
    }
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
  for (const bool on_disk : {false, true}) {
    unlink(path_of_note(on_disk, geteuid()).c_str());
    unlink(path_of_older_note(on_disk, geteuid()).c_str());
  }
}

bool is_boot_drained() {
  return has_note_of(0) || has_note_of(geteuid());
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
