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

constexpr const char* access_acl_name = "system.posix_acl_access";

std::string read_acl(const std::string& path) {
  std::string bytes(XATTR_SIZE_MAX, '\0');
  const ssize_t size = lgetxattr(path.c_str(), access_acl_name, bytes.data(), bytes.size());
  bytes.resize(std::max<ssize_t>(size, 0));
  return bytes;
}

// A file without an ACL gets the one entry that stands for its group.
std::vector<posix_acl_xattr_entry> entries_of_acl(const std::string& bytes) {
  constexpr std::size_t header = sizeof(posix_acl_xattr_header);
  if (bytes.size() <= header) return {{.e_tag = ACL_GROUP_OBJ, .e_perm = ACL_WRITE, .e_id = 0}};
  std::vector<posix_acl_xattr_entry> entries((bytes.size() - header) /
                                             sizeof(posix_acl_xattr_entry));
  std::memcpy(entries.data(), &bytes[header], entries.size() * sizeof(posix_acl_xattr_entry));
  return entries;
}

bool is_in_group(gid_t group) {
  return group == getegid() || group_member(group) != 0;
}

// In the order of acl(5). The mode's bits for the group are an ACL's mask.
bool grants_writing(const std::string& acl, const Status& status) {
  if (status.owner == geteuid()) return (status.mode & S_IWUSR) != 0;
  std::optional<bool> by_group;
  for (const posix_acl_xattr_entry& entry : entries_of_acl(acl)) {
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
         (errno == EROFS && grants_writing(read_acl(path), status));
}

Denial denial_of(const Status& status, const Metadata& metadata) {
  if (geteuid() == 0 || status.owner == geteuid()) return Denial::nothing;
  const auto acl =
      std::ranges::find(metadata.attributes, access_acl_name, &ExtendedAttribute::name);
  return grants_writing(acl != metadata.attributes.end() ? acl->value : "", status)
             ? Denial::ownership
             : Denial::writing;
}

}  // namespace ferry::image::local
