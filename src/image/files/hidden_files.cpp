#include "image/files/hidden_files.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/random.h"
#include "image/files/names.h"

namespace ferry::image {
namespace {

// Removing the new name while it is open makes the client hide it. O_NOFOLLOW needs that name.
Result<NamelessFile> hide_again(const Directory& directory, const DirectoryEntry& hidden,
                                const File& file) {
  const std::string name = fmt::format(".ferry-{:016x}", random_number());
  if (linkat(AT_FDCWD, path_to(hidden.descriptor.get()).c_str(), directory.get(), name.c_str(),
             AT_SYMLINK_FOLLOW) != 0)
    return fail_errno("cannot make a link in {}", directory.path);
  Result<DirectoryEntry> entry = open_entry(directory, name);
  Fd first_opened;
  if (const int flags = first_flags_of(file); (flags & O_NOFOLLOW) != 0)
    first_opened.reset(openat(directory.get(), name.c_str(), flags | O_CLOEXEC));
  if (unlinkat(directory.get(), name.c_str(), 0) != 0)
    return fail_errno("cannot remove {}/{}", directory.path, name);
  return NamelessFile{FERRY_TRY(std::move(entry)), std::move(first_opened)};
}

}  // namespace

Result<std::optional<NamelessFile>> adopt_hidden_file(const File& file, DirectoryTree& tree,
                                                      const AcceptedLosses& accepted) {
  if (file.kind != FileKind::unlinked || !file.networked || !is_hidden_by_nfs(file.path))
    return std::nullopt;
  const Result<DirectoryPtr> directory = tree.open(parent_of(file.path));
  if (!directory || !is_networked((*directory)->get())) return std::nullopt;
  const Result<DirectoryEntry> hidden = open_entry(**directory, last_name_of(file.path));
  if (!hidden || hidden->status.st_ino != file.stamp.inode) return std::nullopt;
  Result<NamelessFile> own = hide_again(**directory, *hidden, file);
  if (own) return std::move(*own);
  FERRY_TRY(accepted.check(Loss::nameless_files,
                           "it has the removed file {} open, which another machine may use too, "
                           "and the destination could only copy it, because it {}",
                           file.path, own.error().message));
  return std::nullopt;
}

}  // namespace ferry::image
