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

bool is_boot_drained() {
  return has_note_of(0) || has_note_of(geteuid());
}

}  // namespace ferry::cli
