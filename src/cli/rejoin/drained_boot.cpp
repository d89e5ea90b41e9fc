#include "cli/rejoin/drained_boot.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "agent/boot.h"
#include "base/fd.h"

namespace ferry::cli {
namespace {

std::string path_of_note(bool on_disk, uid_t user) {
  return fmt::format("{}/ferry-drained-{:x}-{}", on_disk ? "/tmp" : "/run/lock",
                     agent::boot_number(), user);
}

bool has_note_of(uid_t user) {
  const auto is_there = [user](bool on_disk) {
    struct stat status{};
    return lstat(path_of_note(on_disk, user).c_str(), &status) == 0 && status.st_uid == user;
  };
  return is_there(false) || is_there(true);
}

}  // namespace

void note_drained_boot(bool may_use_disk) {
  const auto note = [](bool on_disk) {
    const auto file = open_file(path_of_note(on_disk, geteuid()), O_WRONLY | O_CREAT | O_EXCL);
    return file || file.error().error_number == EEXIST;
  };
  if (!note(false) && may_use_disk) note(true);
}

void forget_drained_boot() {
  for (const bool on_disk : {false, true}) unlink(path_of_note(on_disk, geteuid()).c_str());
}

bool is_boot_drained() {
  return has_note_of(0) || has_note_of(geteuid());
}

// In one line, since the login shell may be csh.
std::vector<std::string> unless_boot_is_drained(std::uint64_t last_boot) {
  const std::string script = fmt::format(
      R"sh(boot=$(sed 's/-.*//; s/^0*//' /proc/sys/kernel/random/boot_id 2>/dev/null); )sh"
      R"sh([ "$boot" = {:x} ] || for user in 0 $(id -u); do for place in /run/lock /tmp; do )sh"
      R"sh(if [ "$(stat -c %u "$place/ferry-drained-$boot-$user" 2>/dev/null)" = "$user" ]; then )sh"
      R"sh(echo 'it was drained in this boot' >&2; exit 1; fi; done; done; )sh"
      R"sh(exec env "$@")sh",
      last_boot);
  return {"/bin/sh", "-c", script, "sh"};
}

}  // namespace ferry::cli
