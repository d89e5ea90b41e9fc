#include "image/local/write_rights.h"

#include <fcntl.h>
#include <linux/limits.h>
#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <cstring>

namespace ferry::image::local {
namespace {

// A file without an ACL gets the one entry that stands for its group.
std::vector<posix_acl_xattr_entry> read_acl(const std::string& path) {
  constexpr std::size_t header = sizeof(posix_acl_xattr_header);
  std::vector<char> bytes(XATTR_SIZE_MAX);
  const ssize_t size =
      lgetxattr(path.c_str(), "system.posix_acl_access", bytes.data(), bytes.size());
  if (size <= 0) return {{.e_tag = ACL_GROUP_OBJ, .e_perm = ACL_WRITE, .e_id = 0}};
  std::vector<posix_acl_xattr_entry> entries((static_cast<std::size_t>(size) - header) /
                                             sizeof(posix_acl_xattr_entry));
  std::memcpy(entries.data(), &bytes[header], entries.size() * sizeof(posix_acl_xattr_entry));
  return entries;
}

bool is_in_group(gid_t group) {
  return group == getegid() || group_member(group) != 0;
}

// In the order of acl(5). The mode's bits for the group are an ACL's mask.
bool grants_writing(const std::string& path, const Status& status) {
  if (status.owner == geteuid()) return (status.mode & S_IWUSR) != 0;
  std::optional<bool> by_group;
  for (const posix_acl_xattr_entry& entry : read_acl(path)) {
    const bool grants = (entry.e_perm & ACL_WRITE) != 0 && (status.mode & S_IWGRP) != 0;
    if (entry.e_tag == ACL_USER && entry.e_id == geteuid()) return grants;
    if ((entry.e_tag == ACL_GROUP_OBJ && is_in_group(status.group)) ||
        (entry.e_tag == ACL_GROUP && is_in_group(entry.e_id)))
      by_group = grants || by_group.value_or(false);
  }
  return by_group.value_or((status.mode & S_IWOTH) != 0);
}

}  // namespace

bool could_write(const std::string& path, const Status& status) {
  return faccessat(AT_FDCWD, path.c_str(), W_OK, AT_EACCESS) == 0 ||
         (errno == EROFS && grants_writing(path, status));
}

}  // namespace ferry::image::local
