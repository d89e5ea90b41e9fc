#include "image/guest/parents_device.h"

#include "image/guest/kept_errno.h"
#include "image/guest/note_text.h"

namespace ferry::image {
namespace {

bool has_own_rule(FileId real) {
  const auto& [header, files] = guest_state()->ids;
  return std::ranges::binary_search(std::span(files.data(), header.file_count), real, {},
                                    &FileRule::real);
}

bool find_real_path(const Location& location, Path& path) {
  const bool is_named = location.name != nullptr && *location.name != '\0';
  const long file = is_named
                        ? syscall(SYS_openat, location.directory, location.name,
                                  O_PATH | O_CLOEXEC | (location.follows_link ? 0 : O_NOFOLLOW))
                        : location.directory;
  const bool is_found =
      !is_named && file == AT_FDCWD
          ? path.read_link("/proc/thread-self/cwd")
          : path.read_link(ShortPath().append("/proc/thread-self/fd/{}", file).c_str());
  if (is_named && file >= 0) syscall(SYS_close, file);
  return is_found;
}

}  // namespace

FileId to_virtual_at(const Location& location, FileId real) {
  const FileId id = to_virtual(real);
  if (move_count() == 0) return id;
  const IdTable::Header& header = guest_state()->ids.header;
  if (header.has_mixed_disk == 0 || has_own_rule(real)) return id;
  const KeptErrno kept;
  Path path;
  if (!find_real_path(location, path)) return id;
  for (std::string_view above = path.view(); above.rfind('/') + 1 > 1;) {
    above = above.substr(0, above.rfind('/'));
    struct stat parent{};
    if (syscall(SYS_stat, Path().append("{}", above).c_str(), &parent) != 0) continue;
    if (parent.st_dev != real.device) break;
    if (has_own_rule(id_of(parent))) return {to_virtual(id_of(parent)).device, id.inode};
  }
  return id;
}

}  // namespace ferry::image
