#include "image/keeper/input_removal.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>

#include "image/local/loan_names.h"
#include "image/local/loan_rename.h"
#include "image/path_text.h"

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

std::string place_in(const fs::path& store, const fs::path& real) {
  return store / local::loans_directory / std::to_string(std::hash<std::string>()(real));
}

struct Request {
  fs::path seen;  // the rank's directory
  fs::path name;
  fs::path store;
  fs::path input;  // empty if it is outside the store's mount
};

Request parse_request(int directory, const std::string& text) {
  const std::size_t divider = text.find(local::loan_note_divider);
  const bool has_input = divider + local::loan_note_divider.size() != text.rfind('/');
  return {fmt::format("/proc/self/fd/{}", directory), fs::path(text).filename(),
          text.substr(0, divider),
          has_input ? fs::path(text).parent_path().lexically_normal() : ""};
}

// The real path of an entry of the input, or nothing. Input outside the store's mount has no
// placeholder, so it counts itself, as do the real directories above it.
fs::path find_lent(const Request& request) {
  const auto below = [&](const fs::path& input) {
    const fs::path above = real_path_of(request.seen, input);
    return above.empty() ? above : above / request.name;
  };
  if (!request.input.empty()) return below(request.input);
  std::error_code unreadable;
  fs::path path = fs::read_symlink(request.seen, unreadable) / request.name;
  for (const auto& link :
       fs::directory_iterator(request.store / local::outside_inputs_directory, unreadable)) {
    const fs::path input = fs::read_symlink(link, unreadable);
    if (unreadable) continue;
    if (fs::path real = below(input); !real.empty()) return real;
    if (is_within(input.native(), path.native()) && is_same_file(path.parent_path(), request.seen))
      return path;
  }
  return {};
}

// The last name of a file is never given up.
bool is_own_link(const fs::path& store, const fs::path& real) {
  struct stat file{};
  return lstat(real.c_str(), &file) == 0 && !S_ISDIR(file.st_mode) && file.st_nlink > 1 &&
         access((place_in(store, real) + local::own_link_ending).c_str(), F_OK) == 0;
}

Result<bool> keep_in(const fs::path& store, const fs::path& real) {
  const std::string place = place_in(store, real);
  if (holds_another_file(place, real)) return false;
  return with_link_to(real, place + local::loan_ending,
                      [&] { return local::rename_lent(real.c_str(), place.c_str(), 0); });
}

// After a loss of power, only this link leads to the annex, so it is on its disk first. A failed
// sync is no reason to remove the host's file for good.
bool link_to_annex(const fs::path& annex, const fs::path& store) {
  if (symlink(annex.c_str(), (place_in(store, annex) + local::annex_ending).c_str()) != 0 &&
      errno != EEXIST)
    return false;
  if (access(annex.c_str(), F_OK) == 0) return true;
  for (const fs::path& directory : {store / local::loans_directory, store})
    fsync(Fd(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)).get());
  return true;
}

// It shares the store's lock, so nobody takes it for a left one while the group is here.
bool make_annex(const fs::path& annex, const fs::path& store) {
  const auto is_there = [](int result) { return result == 0 || errno == EEXIST; };
  struct stat made{};
  return link_to_annex(annex, store) && is_there(mkdir(annex.c_str(), S_IRWXU)) &&
         lstat(annex.c_str(), &made) == 0 && made.st_uid == geteuid() &&
         is_there(symlink((store / "lock").c_str(), (annex / "lock").c_str())) &&
         is_there(mkdir((annex / local::loans_directory).c_str(), S_IRWXU));
}

// The highest directory is the one that the ranks are least likely to remove. A disk that has no
// room for an annex must still let them remove files.
Result<bool> keep_in_annex(const fs::path& store, const fs::path& real) {
  struct stat file{};
  lstat(real.c_str(), &file);
  fs::path directory;
  for (const fs::path& name : real.parent_path()) {
    directory /= name;
    const fs::path annex = directory / (store.filename().native() + local::annex_ending);
    if (struct stat above{}; stat(directory.c_str(), &above) != 0 || above.st_dev != file.st_dev ||
                             access(directory.c_str(), W_OK) != 0 || !make_annex(annex, store))
      continue;
    Result<bool> kept = keep_in(annex, real);
    if (kept || kept.error().error_number == ENOENT) return kept;
    if (kept.error().error_number != EXDEV) break;
  }
  return false;
}

}  // namespace

bool note_own_link(int directory, const std::string& request) {
  const Request asked = parse_request(directory, request);
  const fs::path real = find_lent(asked);
  return !real.empty() &&
         mknod((place_in(asked.store, real) + local::own_link_ending).c_str(), S_IFREG, 0) == 0;
}

bool is_own_link(int directory, const std::string& request) {
  const Request asked = parse_request(directory, request);
  return is_own_link(asked.store, find_lent(asked));
}

Result<bool> remove_input(int directory, const std::string& request, int flags) {
  const Request asked = parse_request(directory, request);
  const fs::path& input = asked.input;
  if (const fs::path real = find_lent(asked); !real.empty()) {
    if (!is_staged(real, asked.store, flags) || is_own_link(asked.store, real)) return false;
    return input.empty() ? keep_in_annex(asked.store, real) : keep_in(asked.store, real);
  }
  std::error_code unreadable;
  if (!is_same_file(asked.seen / asked.name, input)) return false;
  if (flags == AT_REMOVEDIR && fs::is_directory(input, unreadable) &&
      !fs::is_empty(input, unreadable))
    return tl::unexpected(Error{"the directory has entries", ENOTEMPTY});
  // Only a process outside the ranks' mount namespaces can remove a mount point. Its mounts go too.
  return with_link_to(input, place_in(asked.store, input) + local::cleared_ending,
                      [&] { return unlinkat(directory, asked.name.c_str(), flags); });
}

}  // namespace ferry::image::keeper
