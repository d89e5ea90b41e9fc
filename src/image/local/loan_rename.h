// How lent input gets into the store and out of it; see loans.h.
#pragma once

#include <fcntl.h>
#include <sys/stat.h>

#include <cerrno>
#include <cstdio>

namespace ferry::image::local {

// As renameat2(), which unlike rmdir() needs the right to write a directory.
inline int rename_lent(const char* from, const char* to, unsigned flags) {
  const auto rename = [&] { return renameat2(AT_FDCWD, from, AT_FDCWD, to, flags); };
  struct stat status{};
  if (lstat(from, &status) != 0 || !S_ISDIR(status.st_mode) || (status.st_mode & S_IWUSR) != 0 ||
      chmod(from, status.st_mode | S_IWUSR) != 0)
    return rename();
  const int result = rename();
  const int error = errno;
  chmod(result == 0 ? to : from, status.st_mode);
  errno = error;
  return result;
}

}  // namespace ferry::image::local
