// Preloaded into the program: the C library's ways to copy an ACL. In an ordinary user's namespace
// the other users and groups of an ACL have no ids, so `cp -p` cannot write back what it has read.
// But the copy has usually inherited those very entries from its directory, and lacks only a mode.
#include <fcntl.h>
#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include <cerrno>
#include <cstring>
#include <optional>
#include <string_view>

#include "image/guest/acl_origin.h"
#include "image/guest/next.h"
#include "image/guest/path_buffer.h"
#include "image/guest/state.h"

namespace {

using Entry = posix_acl_xattr_entry;

constexpr std::string_view access_acl = "system.posix_acl_access";
constexpr std::string_view default_acl = "system.posix_acl_default";

// Where an entry's permissions are in a file's mode, if the ACL has a mask.
std::optional<int> shift_in_mode(const Entry& entry) {
  if (entry.e_tag == ACL_USER_OBJ) return 6;
  if (entry.e_tag == ACL_MASK) return 3;
  return entry.e_tag == ACL_OTHER ? std::optional(0) : std::nullopt;
}

// The mode that turns the present ACL into the wanted one, if any does.
std::optional<mode_t> mode_to_match(const char* present, const char* wanted, std::size_t size) {
  mode_t mode = 0;
  for (std::size_t at = sizeof(posix_acl_xattr_header); at + sizeof(Entry) <= size;
       at += sizeof(Entry)) {
    Entry here{};
    Entry there{};
    std::memcpy(&here, present + at, sizeof here);
    std::memcpy(&there, wanted + at, sizeof there);
    const std::optional<int> shift = shift_in_mode(there);
    if (here.e_tag != there.e_tag || here.e_id != there.e_id) return std::nullopt;
    if (!shift && here.e_perm != there.e_perm) return std::nullopt;
    if (shift) mode |= there.e_perm << *shift;
  }
  return mode;
}

const char* path_of(const char* path) {
  return path;
}
const char* path_of(int /*descriptor*/) {
  return nullptr;
}

// Of the last ACL with unmapped ids that this thread has read.
thread_local std::uint64_t last_origin = 0;

template <class Target>
ssize_t noting_origin(Target target, const char* name, const void* value, size_t room,
                      ssize_t size) {
  if (size <= 0 || room == 0 || (name != access_acl && name != default_acl)) return size;
  const std::string_view acl(static_cast<const char*>(value), size);
  if (ferry::image::has_unmapped_ids(acl)) last_origin = ferry::image::origin_of_acl(target, acl);
  return size;
}

template <class Target>
bool has_last_origin(Target target, const void* value, size_t size) {
  return last_origin != 0 && ferry::image::origin_of_acl(
                                 target, {static_cast<const char*>(value), size}) == last_origin;
}

// After the call has failed with EINVAL. `get` is its getxattr, and `set_mode` sets permissions.
template <class Get, class SetMode>
int keep_inherited(std::string_view name, const void* value, std::size_t size, Get get,
                   SetMode set_mode) {
  const ferry::image::PathBuffer present;
  const bool is_alike = (name == access_acl || name == default_acl) && size > 0 &&
                        get(present.data(), PATH_MAX) == static_cast<ssize_t>(size);
  if (is_alike && std::memcmp(present.data(), value, size) == 0) return 0;
  if (is_alike && name == access_acl) {
    if (const auto mode = mode_to_match(present.data(), static_cast<const char*>(value), size))
      return set_mode(*mode);
  }
  errno = EINVAL;
  return -1;
}

}  // namespace

#define FERRY_ACL_CALLS(prefix, Target, mode_prefix)                                        \
  ssize_t prefix##getxattr(Target target, const char* name, void* value, size_t room) noexcept { \
    const ferry::image::FreshPath fresh(path_of(target));                                        \
    return noting_origin(target, name, value, room,                                              \
                         FERRY_NEXT(prefix##getxattr)(target, name, value, room));               \
  }                                                                                              \
  int prefix##setxattr(Target target, const char* name, const void* value, size_t size,          \
                       int flags) noexcept {                                                     \
    const ferry::image::FreshPath fresh(path_of(target));                                        \
    const int result = FERRY_NEXT(prefix##setxattr)(target, name, value, size, flags);           \
    if (result == 0 || errno != EINVAL || flags != 0 || !has_last_origin(target, value, size))   \
      return result;                                                                             \
    return keep_inherited(                                                                       \
        name, value, size,                                                                       \
        [&](char* room, size_t bytes) {                                                          \
          return FERRY_NEXT(prefix##getxattr)(target, name, room, bytes);                        \
        },                                                                                       \
        [&](mode_t mode) {                                                                       \
          struct stat status{};                                                                  \
          if (mode_prefix##stat(target, &status) != 0) return -1;                                \
          return mode_prefix##chmod(target, (status.st_mode & ALLPERMS & ~ACCESSPERMS) | mode);  \
        });                                                                                      \
  }

#pragma GCC visibility push(default)

FERRY_ACL_CALLS(, const char*, )
FERRY_ACL_CALLS(l, const char*, )
FERRY_ACL_CALLS(f, int, f)

#pragma GCC visibility pop
