#include "image/local/older_files.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/codec.h"
#include "base/log.h"
#include "image/local/guarded.h"
#include "image/local/paths.h"
#include "image/local/status.h"

namespace ferry::image::local {
namespace {

std::string older_list_path(const std::string& root, std::uint64_t job) {
  return joined(aside_directory(root, job), fmt::format("{}list", store_prefix));
}

bool is_in_copy(const StoredRoot& stored, const std::string& path, const Status& own) {
  const std::optional<Status> copy = status_at(AT_FDCWD, joined(stored.tree(), path));
  if (!copy) return errno != ENOENT && errno != ENOTDIR;
  return (copy->mode & S_IFMT) == (own.mode & S_IFMT) &&
         (S_ISDIR(own.mode) ||
          (copy->size == own.size && copy->times.modified == own.times.modified));
}

}  // namespace

std::string aside_directory(const std::string& root, std::uint64_t id) {
  return joined(root, fmt::format("{}old-{:016x}", store_prefix, id));
}

Result<> move_aside(const std::string& root, const std::string& path, const std::string& aside) {
  const std::string from = joined(root, path);
  const std::string to = joined(aside, path);
  FERRY_TRY(reach_guarded(aside, S_IRWXU));
  FERRY_TRY(reach_guarded(directory_of(to), ACCESSPERMS));
  // Two runs side by side may both do this, and then one finds the file gone.
  if (!rename_guarded(from, to) && status_at(AT_FDCWD, from))
    return fail_errno("cannot rename {}", from);
  return {};
}

// A list from earlier in the job must not be compared with another role's store.
Result<> list_older_files(const std::string& root, std::uint64_t job, const OlderFiles& files) {
  if (files.paths.empty()) {
    if (unlink_guarded(older_list_path(root, job)))
      unlink_guarded(aside_directory(root, job), AT_REMOVEDIR);
    return {};
  }
  FERRY_TRY(reach_guarded(aside_directory(root, job), S_IRWXU));
  const Fd list = FERRY_TRY(open_guarded(older_list_path(root, job), O_WRONLY | O_CREAT | O_TRUNC));
  return write_all(list.get(), encode(files));
}

Result<> set_superseded_files_aside(const StoredRoot& stored) {
  const Record& record = stored.record;
  const std::string list = older_list_path(record.root, record.job);
  if (stored.is_file || stored.is_hidden) return {};
  const Result<std::string> text = read_guarded(list);
  if (!text) return {};
  const auto older = FERRY_TRY(decode<OlderFiles>(as_bytes(*text)));
  const std::string aside = aside_directory(record.root, record.job);
  std::vector<std::string> left_out = record.left_out;
  std::erase(left_out, record.root);
  for (const std::string& path : older.paths) {
    const std::string real = joined(record.root, path);
    const std::optional<Status> own = status_at(AT_FDCWD, real);
    if (!own || is_within_any(real, left_out) || is_in_copy(stored, path, *own)) continue;
    if (S_ISDIR(own->mode)) {
      unlink_guarded(real, AT_REMOVEDIR);  // unless it has other files
    } else if (own->times.modified <= older.left) {
      FERRY_TRY(move_aside(record.root, path, aside));
    }
  }
  unlink_guarded(list);
  if (!unlink_guarded(aside, AT_REMOVEDIR))
    log_info("files: superseded files are now in {}", aside);
  return {};
}

}  // namespace ferry::image::local
