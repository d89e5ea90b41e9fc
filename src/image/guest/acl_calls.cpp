// Preloaded into the program: the C library's ways to read and write an ACL. In an ordinary user's
// namespace the other users and groups of an ACL have no ids, so the owner service repeats the
// call.
#include <sys/xattr.h>

#include <algorithm>
#include <cerrno>
#include <string_view>

#include "image/guest/forbidden_copies.h"
#include "image/guest/next.h"
#include "image/guest/owner_calls.h"
#include "image/guest/state.h"

using namespace ferry::image;

namespace {

// Its index in `acl_names`.
std::optional<std::uint32_t> acl_named(std::string_view name) {
  const auto* const found = std::ranges::find(keeper::acl_names, name);
  if (found == keeper::acl_names.end()) return std::nullopt;
  return found - keeper::acl_names.begin();
}

Location location_of(const char* path, int flags = 0) {
  return {.name = path, .follows_link = (flags & AT_SYMLINK_NOFOLLOW) == 0};
}

Location location_of(int descriptor) {
  return {descriptor};
}

}  // namespace

ssize_t ferry::image::finish_getxattr(ssize_t size, Location file, const char* name, void* value,
                                      size_t room) {
  const auto acl = size > 0 && room > 0 ? acl_named(name) : std::nullopt;
  if (!acl) return size;
  const std::span into(static_cast<char*>(value), room);
  return ask_owner_service({keeper::OwnerCall::get_acl, *acl}, file, {}, into).value_or(size);
}

int ferry::image::finish_setxattr(int result, Location file, const char* name, const void* value,
                                  size_t size, int flags) {
  const auto acl = result != 0 && errno == EINVAL ? acl_named(name) : std::nullopt;
  if (!acl) return result;
  const std::span data(static_cast<const char*>(value), size);
  return static_cast<int>(
      ask_owner_service({keeper::OwnerCall::set_acl, *acl, flags}, file, data).value_or(result));
}

#define FERRY_ACL_CALLS(prefix, Target, ...)                                                     \
  ssize_t prefix##getxattr(Target target, const char* name, void* value, size_t room) noexcept { \
    const Location file = location_of(target __VA_OPT__(, ) __VA_ARGS__);                        \
    const FreshPath fresh(file.name);                                                            \
    return finish_getxattr(FERRY_NEXT(prefix##getxattr)(target, name, value, room), file, name,  \
                           value, room);                                                         \
  }                                                                                              \
  int prefix##setxattr(Target target, const char* name, const void* value, size_t size,          \
                       int flags) noexcept {                                                     \
    const Location file = location_of(target __VA_OPT__(, ) __VA_ARGS__);                        \
    const FreshPath fresh(file.name);                                                            \
    if (forbids_change(file, acl_named(name) ? EPERM : EACCES)) return -1;                       \
    return finish_setxattr(FERRY_NEXT(prefix##setxattr)(target, name, value, size, flags), file, \
                           name, value, size, flags);                                            \
  }

#pragma GCC visibility push(default)

FERRY_ACL_CALLS(, const char*)
FERRY_ACL_CALLS(l, const char*, AT_SYMLINK_NOFOLLOW)
FERRY_ACL_CALLS(f, int)

#pragma GCC visibility pop
