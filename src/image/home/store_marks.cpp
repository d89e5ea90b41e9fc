#include "image/home/store_marks.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>

#include "image/local/guarded.h"
#include "image/local/status.h"

namespace ferry::image::home {
namespace {

std::string path_of(const local::StoredRoot& root, StoreMark mark) {
  return root.file(mark == StoreMark::settled ? "settled" : "kept");
}

}  // namespace

// A directory that cannot be listed would fail the user's `tar`, `find` and `rm -r`.
Result<> set_mark(const local::StoredRoot& root, StoreMark mark) {
  FERRY_TRY(local::open_guarded(path_of(root, mark), O_WRONLY | O_CREAT));
  if (local::chmod_guarded(root.directory, S_IRWXU)) return {};
  return fail_errno("cannot open up {}", root.directory);
}

bool has_mark(const local::StoredRoot& root, StoreMark mark) {
  return access(path_of(root, mark).c_str(), F_OK) == 0;
}

std::optional<Duration> time_of_mark(const local::StoredRoot& root, StoreMark mark) {
  const auto status = local::status_at(AT_FDCWD, path_of(root, mark));
  return status ? std::optional(status->times.modified) : std::nullopt;
}

Result<> write_inventory(const local::StoredRoot& root, const local::FileStates& files) {
  const std::string path = root.file("inventory");
  if (access(path.c_str(), F_OK) == 0) return {};
  const Fd file = FERRY_TRY(local::open_guarded(path + ".new", O_WRONLY | O_CREAT | O_TRUNC));
  FERRY_TRY(local::append_states(file.get(), local::as_changes(files)));
  if (fsync(file.get()) == 0 && local::rename_guarded(path + ".new", path)) return {};
  return fail_errno("cannot write out {}", path);
}

local::FileStates read_inventory(const local::StoredRoot& root) {
  return local::read_states(root.file("inventory")).value_or(local::FileStates());
}

void set_access_times(const local::StoredRoot& root, const local::FileStates& files,
                      Duration time) {
  const auto set = [time](const std::string& path) {
    const std::array<timespec, 2> times{{{time / 1s, 0}, {0, UTIME_OMIT}}};
    local::touch_guarded(path, times.data());
  };
  for (const auto& [path, state] : files) set(root.tree() + '/' + path);
  std::error_code unreadable;
  local::chmod_guarded(root.directory, S_IRWXU);
  for (const auto& entry : std::filesystem::directory_iterator(root.directory, unreadable))
    set(entry.path());
  local::chmod_guarded(root.directory, S_IWUSR | S_IXUSR);
}

}  // namespace ferry::image::home
