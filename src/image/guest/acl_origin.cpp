#include "image/guest/acl_origin.h"

#include <fcntl.h>
#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>

#include <cstring>

#include "image/guest/kept_errno.h"
#include "image/guest/note_text.h"

namespace ferry::image {
namespace {

using Entry = posix_acl_xattr_entry;

// A hash of the entries without an id, with their rights. Zero if there are none.
std::uint64_t unmapped_entries_of(std::string_view acl) {
  std::uint64_t hash = 0;
  for (std::size_t at = sizeof(posix_acl_xattr_header); at + sizeof(Entry) <= acl.size();
       at += sizeof(Entry)) {
    Entry entry{};
    std::memcpy(&entry, &acl[at], sizeof entry);
    if ((entry.e_tag == ACL_USER || entry.e_tag == ACL_GROUP) &&
        entry.e_id == static_cast<std::uint32_t>(ACL_UNDEFINED_ID))
      hash = hash * 257 + (entry.e_tag << 3 | entry.e_perm);
  }
  return hash;
}

bool hands_down(const char* directory, std::string_view acl) {
  const PathBuffer own;
  const long size =
      syscall(SYS_getxattr, directory, "system.posix_acl_default", own.data(), PATH_MAX);
  return size > 0 && unmapped_entries_of({own.data(), static_cast<std::size_t>(size)}) ==
                         unmapped_entries_of(acl);
}

}  // namespace

bool has_unmapped_ids(std::string_view acl) {
  return unmapped_entries_of(acl) != 0;
}

std::uint64_t origin_of_acl(int descriptor, std::string_view acl) {
  const KeptErrno kept;
  Path path;
  if (!path.read_link(ShortPath().append("/proc/thread-self/fd/{}", descriptor).c_str())) return 0;
  std::string_view origin = path.view();
  for (std::size_t slash = origin.rfind('/'); slash != origin.npos && slash > 0;
       slash = origin.rfind('/')) {
    if (!hands_down(Path().append("{}", origin.substr(0, slash)).c_str(), acl)) break;
    origin = origin.substr(0, slash);
  }
  return note_hash(origin);
}

std::uint64_t origin_of_acl(const char* path, std::string_view acl) {
  const KeptErrno kept;
  const long file = syscall(SYS_openat, AT_FDCWD, path, O_PATH | O_CLOEXEC);
  if (file < 0) return 0;
  const std::uint64_t origin = origin_of_acl(static_cast<int>(file), acl);
  syscall(SYS_close, file);
  return origin;
}

}  // namespace ferry::image
