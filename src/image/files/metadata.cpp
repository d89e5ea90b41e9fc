#include "image/files/metadata.h"

#include <fcntl.h>
#include <linux/limits.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>

#include "base/kernel_time.h"
#include "base/text.h"
#include "image/files/file_flags.h"

namespace ferry::image {
namespace {

constexpr std::string_view access_acl = "system.posix_acl_access";
constexpr std::string_view default_acl = "system.posix_acl_default";
constexpr const char* label_attribute = "security.selinux";

// Other attributes are set by each host's own policy.
bool is_kept(std::string_view name) {
  return name.starts_with("user.") || name == access_acl || name == default_acl;
}

Result<std::vector<ExtendedAttribute>> read_attributes(const std::string& path) {
  std::vector<ExtendedAttribute> attributes;
  const ssize_t size = listxattr(path.c_str(), nullptr, 0);
  if (size == 0 || (size < 0 && (errno == ENOTSUP || errno == ENOENT))) return attributes;
  std::string names(XATTR_LIST_MAX, '\0');
  const ssize_t listed = listxattr(path.c_str(), names.data(), names.size());
  if (listed < 0) return fail_errno("cannot list the extended attributes of {}", path);
  names.resize(listed);
  std::string value(XATTR_SIZE_MAX, '\0');
  for (const std::string_view found : split(names, std::string_view("\0", 1))) {
    if (!is_kept(found)) continue;
    const std::string name(found);
    const ssize_t length = getxattr(path.c_str(), name.c_str(), value.data(), value.size());
    if (length >= 0) attributes.push_back({name, value.substr(0, length)});
    // The process cannot read what its host cannot.
    if (length < 0 && errno != ENODATA && errno != EACCES)
      return fail_errno("cannot read the attribute {} of {}", name, path);
  }
  std::ranges::sort(attributes);
  return attributes;
}

// Gives the group and all others only the rights that both had. With an ACL they get none, because
// the group bits then do not show the group's rights.
void narrow_access(Metadata& metadata) {
  const bool had_acl = std::erase_if(metadata.attributes,
                                     [](const auto& each) { return each.name == access_acl; }) > 0;
  const mode_t common = had_acl ? 0 : metadata.mode & (metadata.mode >> 3) & 07;
  metadata.mode = (metadata.mode & (S_ISVTX | S_IRWXU)) | common << 3 | common;
}

Result<> apply_ownership(const MetadataTarget& copy, const Metadata& present, Metadata& wanted,
                         const MetadataPolicy& policy) {
  if (present.owner == wanted.owner && present.group == wanted.group) return {};
  if (chown(copy.path.c_str(), wanted.owner, wanted.group) == 0) return {};
  if (chown(copy.path.c_str(), -1, wanted.group) != 0) narrow_access(wanted);
  wanted.mode = (wanted.mode & ~S_ISUID) | S_IRUSR;
  return policy.report(copy.written,
                       fmt::format("{} has the owner {} and the group {}, which its copy at the "
                                   "destination cannot both have",
                                   copy.name, wanted.owner, wanted.group));
}

// A new file inherits an ACL from its directory.
Result<> apply_attributes(const MetadataTarget& copy, const Metadata& present, Metadata& wanted,
                          const MetadataPolicy& policy) {
  for (const auto& [name, value] : present.attributes) {
    if (removexattr(copy.path.c_str(), name.c_str()) != 0 && errno != ENODATA)
      return fail_errno("cannot remove the attribute {} from {}", name, copy.name);
  }
  // The ACL comes last, since it may take away the right to set the others.
  const std::vector attributes(wanted.attributes.rbegin(), wanted.attributes.rend());
  for (const auto& [name, value] : attributes) {
    if (setxattr(copy.path.c_str(), name.c_str(), value.data(), value.size(), 0) == 0) continue;
    const std::string text = fmt::format("the destination cannot give {} its attribute {}: {}",
                                         copy.name, name, std::strerror(errno));
    FERRY_TRY(policy.report(copy.written, text));
    if (name == access_acl) narrow_access(wanted);
  }
  return {};
}

std::uint64_t read_restrictions(const std::string& path) {
  struct statx status{};
  statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, 0, &status);
  return status.stx_attributes & (STATX_ATTR_APPEND | STATX_ATTR_IMMUTABLE);
}

std::string read_label(const std::string& path) {
  std::string label(1024, '\0');
  label.resize(
      std::max<ssize_t>(0, getxattr(path.c_str(), label_attribute, label.data(), label.size())));
  return label;
}

// A host that gives its files no label has no use for one.
Result<> apply_label(const MetadataTarget& copy, const std::string& present,
                     const std::string& wanted, const MetadataPolicy& policy) {
  if (wanted.empty() || wanted == present) return {};
  if (setxattr(copy.path.c_str(), label_attribute, wanted.data(), wanted.size(), 0) == 0 ||
      present.empty())
    return {};
  return policy.report(copy.written,
                       fmt::format("the destination cannot give {} its SELinux label {}", copy.name,
                                   wanted.c_str()));
}

}  // namespace

Metadata metadata_of(const struct stat& status) {
  return {status.st_mode & ALLPERMS, status.st_uid, status.st_gid};
}

Result<Metadata> read_metadata(const std::string& path, const struct stat& status) {
  Metadata metadata = metadata_of(status);
  if (S_ISLNK(status.st_mode)) return metadata;
  metadata.attributes = FERRY_TRY(read_attributes(path));
  metadata.restrictions = read_restrictions(path);
  metadata.label = read_label(path);
  metadata.flags = read_flags(path, status);
  return metadata;
}

Result<> MetadataPolicy::report(bool written, const std::string& text) const {
  constexpr std::size_t warnings_max = 8;  // they must fit into one message
  if (written) return accepted.check(Loss::file_attributes, "{}", text);
  if (warnings.size() < warnings_max) warnings.insert(text);
  return {};
}

Result<> apply_metadata(const MetadataTarget& copy, const Metadata& wanted,
                        const MetadataPolicy& policy) {
  struct stat status{};
  if (stat(copy.path.c_str(), &status) != 0) return fail_errno("cannot reach {}", copy.name);
  const Metadata present = FERRY_TRY(read_metadata(copy.path, status));
  FERRY_TRY(apply_label(copy, present.label, wanted.label, policy));
  FERRY_TRY(apply_flags(copy, present.flags, wanted.flags, policy));
  if (present == wanted) return {};
  // With these, the copy could not get its name, nor the original lose its own.
  if (present.restrictions != wanted.restrictions) {
    FERRY_TRY(policy.report(
        copy.written,
        fmt::format("{} is append-only or immutable, which its copy cannot be; see chattr",
                    copy.name)));
  }
  Metadata possible = wanted;
  FERRY_TRY(apply_ownership(copy, present, possible, policy));
  if (present.attributes != possible.attributes)
    FERRY_TRY(apply_attributes(copy, present, possible, policy));
  if (chmod(copy.path.c_str(), possible.mode) == 0) return {};
  return fail_errno("cannot set the mode of {}", copy.name);
}

void set_times(const std::string& path, Duration accessed, Duration modified) {
  const std::array times{to_timespec(accessed), to_timespec(modified)};
  utimensat(AT_FDCWD, path.c_str(), times.data(), AT_SYMLINK_NOFOLLOW);
}

}  // namespace ferry::image
