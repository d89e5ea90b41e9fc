#include "image/keeper/input_removal.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>

#include "image/local/loan_names.h"
#include "image/local/loan_rename.h"

namespace ferry::image::keeper {
namespace {

namespace fs = std::filesystem;

bool is_same_file(const fs::path& one, const fs::path& other) {
  std::error_code missing;
  return fs::equivalent(one, other, missing);
}

// The ranks may have renamed a directory above the input. Empty if `seen` is not in that.
fs::path real_path_of(const fs::path& seen, const fs::path& input) {
  std::error_code unreadable;
  const std::string path = fs::read_symlink(seen, unreadable);
  for (std::size_t end = path.size(); end > 0 && end != path.npos; end = path.rfind('/', end - 1)) {
    if (fs::path real = input.native() + path.substr(end); is_same_file(real, seen)) return real;
  }
  return {};
}

// Whether it is older than the group's arrival, and of a kind that this call removes.
bool is_staged(const fs::path& path, const fs::path& store, int flags) {
  struct statx file{};
  struct statx epoch{};
  if (statx(AT_FDCWD, path.c_str(), AT_SYMLINK_NOFOLLOW, STATX_BASIC_STATS | STATX_BTIME, &file) !=
          0 ||
      statx(AT_FDCWD, (store / local::loans_epoch).c_str(), 0, STATX_MTIME, &epoch) != 0)
    return false;
  const statx_timestamp born = (file.stx_mask & STATX_BTIME) != 0 ? file.stx_btime : file.stx_ctime;
  if (std::pair(born.tv_sec, born.tv_nsec) >=
      std::pair(epoch.stx_mtime.tv_sec, epoch.stx_mtime.tv_nsec))
    return false;
  std::error_code unreadable;
  return flags == AT_REMOVEDIR ? S_ISDIR(file.stx_mode) && fs::is_empty(path, unreadable)
                               : S_ISREG(file.stx_mode) || S_ISLNK(file.stx_mode);
}

// The ranks have used the name again, and only its first file can get it back.
bool holds_another_file(const std::string& place, const fs::path& real) {
  struct stat first{};
  struct stat second{};
  return lstat(place.c_str(), &first) == 0 && lstat(real.c_str(), &second) == 0 &&
         first.st_ino != second.st_ino;
}

// The link comes first, so that nothing is ever in the store without its way back.
Result<bool> with_link_to(const fs::path& real, const std::string& link, const auto& remove) {
  if (symlink(real.c_str(), link.c_str()) != 0) {
    if (errno == EEXIST) errno = ENOENT;  // another rank is removing it
    return fail_errno("cannot make {}", link);
  }
  if (remove() == 0) return true;
  const auto error = fail_errno("cannot remove {}", real.native());
  unlink(link.c_str());
  return error;
}

}  // namespace

Result<bool> remove_input(int directory, const std::string& request, int flags) {
  const fs::path store = request.substr(0, request.find(local::loan_note_divider));
  const fs::path input = fs::path(request).parent_path().lexically_normal();
  const fs::path name = fs::path(request).filename();
  const fs::path seen = fmt::format("/proc/self/fd/{}", directory);
  const auto place_for = [&](const fs::path& real) -> std::string {
    return store / local::loans_directory / std::to_string(std::hash<std::string>()(real));
  };
  if (const fs::path above = real_path_of(seen, input); !above.empty()) {
    const fs::path real = above / name;
    if (!is_staged(real, store, flags)) return false;
    const std::string place = place_for(real);
    if (holds_another_file(place, real)) return false;
    return with_link_to(real, place + local::loan_ending,
                        [&] { return local::rename_lent(real.c_str(), place.c_str(), 0); });
  }
  std::error_code unreadable;
  if (!is_same_file(seen / name, input)) return false;
  if (flags == AT_REMOVEDIR && fs::is_directory(input, unreadable) &&
      !fs::is_empty(input, unreadable))
    return tl::unexpected(Error{"the directory has entries", ENOTEMPTY});
  // Only a process outside the ranks' mount namespaces can remove a mount point. Its mounts go too.
  return with_link_to(input, place_for(input) + local::cleared_ending,
                      [&] { return unlinkat(directory, name.c_str(), flags); });
}

}  // namespace ferry::image::keeper
