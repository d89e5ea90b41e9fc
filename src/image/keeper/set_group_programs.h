// The loader preloads nothing into a program whose exec changes the process's group, so that would
// take the node's other processes for dead. In an ordinary user's namespace no exec does that. Root
// may take any group: it takes the program's before the exec, and the preloaded library then gives
// it its real group back.
#pragma once

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/statvfs.h>
#include <sys/vfs.h>

#include "image/keeper/owner_requests.h"
#include "image/keeper/static_programs.h"

namespace ferry::image::keeper {

// `ferry-keeper --prepare PATH WORDS...` calls take_group_of() and filter_calls_of(), and executes
// PATH. The library cannot, since the caller of posix_spawn must stay as it is.
constexpr const char* prepare_argument = "--prepare";
constexpr const char* real_group_variable = "FERRY_REAL_GROUP";

// Whether that is all that keeps the library out of this executable file. It allocates nothing.
inline bool changes_roots_group(const char* path, const struct stat& status) {
  constexpr mode_t set_group = S_ISGID | S_IXGRP;
  if ((status.st_mode & set_group) != set_group || getuid() != 0 || geteuid() != 0 ||
      getegid() != getgid() || status.st_gid == getgid() || status.st_gid == overflow_id ||
      ((status.st_mode & S_ISUID) != 0 && status.st_uid != 0))
    return false;
  struct statfs disk{};
  if (syscall(SYS_statfs, path, &disk) != 0 || (disk.f_flags & ST_NOSUID) != 0 ||
      prctl(PR_GET_NO_NEW_PRIVS, 0, 0, 0, 0) != 0)
    return false;
  const long file = syscall(SYS_open, path, O_RDONLY | O_CLOEXEC);
  if (file < 0) return false;
  const bool loads = find_segment(static_cast<int>(file), [](const Elf64_Phdr& segment) {
                       return segment.p_type == PT_INTERP;
                     }).has_value();
  syscall(SYS_close, file);
  return loads;
}

// If changes_roots_group() holds for the path, prepares this process for its exec.
void take_group_of(const char* path);

}  // namespace ferry::image::keeper
