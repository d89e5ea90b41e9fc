#include "image/guest/new_names.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/random.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <span>
#include <string_view>

#include "base/kernel_time.h"
#include "image/guest/kept_errno.h"

namespace ferry::image {
namespace {

// A file server is not asked, because its files get no such notes.
bool look(int directory, const char* name, struct statx& status) {
  return syscall(SYS_statx, directory, name, AT_SYMLINK_NOFOLLOW | AT_STATX_DONT_SYNC,
                 STATX_TYPE | STATX_INO, &status) == 0;
}

bool has_entries(int directory, const char* name) {
  const long listing = syscall(SYS_openat, directory, name, O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  alignas(dirent64) std::array<char, 512> buffer{};  // room for ".", ".." and any other entry
  const long size = syscall(SYS_getdents64, listing, buffer.data(), buffer.size());
  syscall(SYS_close, listing);
  for (long offset = 0; offset < size;) {
    const auto& entry = reinterpret_cast<const dirent64&>(buffer[offset]);
    if (const std::string_view each = entry.d_name; each != "." && each != "..") return true;
    offset += entry.d_reclen;
  }
  return false;
}

}  // namespace

mode_t type_at(int directory, const char* name) {
  const KeptErrno kept;
  struct statx status{};
  return look(directory, name, status) ? status.stx_mode & S_IFMT : 0;
}

bool rename_must_fail(int old_directory, const char* old_name, int directory, const char* name,
                      unsigned flags) {
  const KeptErrno kept;
  struct statx from{};
  struct statx to{};
  if (!look(old_directory, old_name, from)) return true;
  if (!look(directory, name, to)) return false;
  if ((flags & RENAME_NOREPLACE) != 0) return true;
  if ((from.stx_mask & to.stx_mask & STATX_MNT_ID) != 0 && from.stx_mnt_id != to.stx_mnt_id)
    return true;
  if ((flags & RENAME_EXCHANGE) != 0) return false;
  if (S_ISDIR(from.stx_mode) != S_ISDIR(to.stx_mode)) return true;
  return S_ISDIR(to.stx_mode) && has_entries(directory, name);
}

bool choose_temporary_name(char* pattern, bool is_first) {
  constexpr std::string_view blanks = "XXXXXX";
  constexpr std::string_view letters =
      "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789";
  const std::string_view whole = pattern;
  if (is_first && !whole.ends_with(blanks)) {
    errno = EINVAL;
    return false;
  }
  std::uint64_t number = read_clock(CLOCK_MONOTONIC).count();  // if the kernel has no better
  syscall(SYS_getrandom, &number, sizeof number, GRND_NONBLOCK);
  for (char& letter : std::span(pattern, whole.size()).last(blanks.size())) {
    letter = letters[number % letters.size()];
    number /= letters.size();
  }
  return true;
}

}  // namespace ferry::image
