// Preloaded into the program: the C library's ways to change a file's owner, which may need the
// owner service.
#include <fcntl.h>
#include <unistd.h>

#include "image/guest/next.h"
#include "image/guest/owner_calls.h"

using namespace ferry::image;

#pragma GCC visibility push(default)
extern "C" {

int fchownat(int directory, const char* name, uid_t user, gid_t group, int flags) noexcept {
  const FreshPath fresh(directory, name);
  return finish_chown(FERRY_NEXT(fchownat)(directory, name, user, group, flags),
                      {directory, name, (flags & AT_SYMLINK_NOFOLLOW) == 0}, user, group);
}

int chown(const char* name, uid_t user, gid_t group) noexcept {
  return fchownat(AT_FDCWD, name, user, group, 0);
}

int lchown(const char* name, uid_t user, gid_t group) noexcept {
  return fchownat(AT_FDCWD, name, user, group, AT_SYMLINK_NOFOLLOW);
}

int fchown(int descriptor, uid_t user, gid_t group) noexcept {
  return finish_chown(FERRY_NEXT(fchown)(descriptor, user, group), {descriptor}, user, group);
}
}
#pragma GCC visibility pop
