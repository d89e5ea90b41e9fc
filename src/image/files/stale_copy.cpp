#include "image/files/stale_copy.h"

#include <fcntl.h>
#include <unistd.h>

#include "image/files/staged_file.h"

namespace ferry::image {
namespace {

Result<bool> is_there(const Directory& directory, const std::string& name, const LeftCopy& copy) {
  struct stat status{};
  if (fstatat(directory.get(), name.c_str(), &status, AT_SYMLINK_NOFOLLOW) == 0)
    return stamp_of(status) == copy.stamp;
  if (errno == ENOENT || errno == EACCES) return false;
  return fail_errno("the destination cannot reach {}", copy.path);
}

}  // namespace

// The inode number keeps it apart from the stale copies of other jobs.
std::string stale_name(const std::string& path, const Stamp& stamp) {
  constexpr std::size_t kept_bytes_max = 200;
  return fmt::format(".ferry-stale-{}-{}", stamp.inode, base_name(path).substr(0, kept_bytes_max));
}

Result<std::unique_ptr<StaleCopy>> StaleCopy::find(DirectoryTree& tree, const LeftCopy& copy) {
  Result<DirectoryPtr> opened = tree.open(parent_of(copy.path));
  if (is_missing(opened) || (!opened && opened.error().error_number == ENOTDIR)) return nullptr;
  const DirectoryPtr directory = FERRY_TRY(std::move(opened));
  const bool visible = FERRY_TRY(is_there(*directory, base_name(copy.path), copy));
  if (!visible && !FERRY_TRY(is_there(*directory, stale_name(copy.path, copy.stamp), copy)))
    return nullptr;
  return std::make_unique<StaleCopy>(directory, copy, !visible);
}

StaleCopy::~StaleCopy() {
  if (renamed_) rename_without_replacing(directory_->get(), present_name(), base_name(copy_.path));
}

std::string StaleCopy::present_name() const {
  return was_hidden_ || renamed_ ? stale_name(copy_.path, copy_.stamp) : base_name(copy_.path);
}

// A copy that has changed meanwhile is somebody else's file now, and stays.
Result<> StaleCopy::hide() {
  const std::string name = base_name(copy_.path);
  if (!FERRY_TRY(is_there(*directory_, name, copy_))) return {};
  if (rename_without_replacing(directory_->get(), name, stale_name(copy_.path, copy_.stamp)) != 0)
    return fail_errno("cannot rename the old copy of {}", copy_.path);
  renamed_ = true;
  return {};
}

void StaleCopy::remove() {
  renamed_ = false;
  unlinkat(directory_->get(), stale_name(copy_.path, copy_.stamp).c_str(), 0);
}

}  // namespace ferry::image
