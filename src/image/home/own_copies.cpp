#include "image/home/own_copies.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/hang_watch.h"
#include "base/log.h"
#include "image/files/file.h"
#include "image/home/rewrite.h"
#include "image/local/guarded.h"
#include "image/local/paths.h"
#include "image/proc.h"

namespace ferry::image::home {
namespace {

std::string path_of_copy(std::uint64_t inode, const std::string& directory) {
  return fmt::format("{}/{}", directory, inode);
}

// The store's file may have been opened up for reading; see ReadableCopy.
Result<> copy_file(const std::string& original, const FileState& state, const std::string& draft) {
  const Fd source = FERRY_TRY(local::open_guarded(original, O_PATH));
  const std::optional<local::Status> status = local::status_at(source.get(), "");
  if (!status) return fail_errno("cannot read {}", original);
  Metadata metadata = FERRY_TRY(local::metadata_at(source.get()));
  metadata.mode &= ALLPERMS & (state.mode | ~S_IRUSR);
  metadata.restrictions = 0;
  const Fd target = FERRY_TRY(local::open_guarded(draft, O_RDWR | O_CREAT | O_EXCL));
  FERRY_TRY(fill_file(source.get(), target.get(), draft));
  const AcceptedLosses none;
  std::set<std::string> warnings;
  FERRY_TRY(apply_metadata({path_to(target.get()), original, true}, metadata, {none, warnings}));
  local::touch_guarded(draft, unix_time(), status->times.modified);
  return {};
}

Result<> make_own_copy(const std::string& tree, const std::string& path, const Versions& versions,
                       Room& room, const std::string& directory) {
  const std::uint64_t bytes = versions.details.at(path).allocated_bytes;
  if (bytes > room.bytes || room.files == 0)
    return fail(
        "a copy of {} needs {} bytes and an inode, and {} bytes and {} inodes can be spared", path,
        bytes, room.bytes, room.files);
  const std::string draft = directory + "/draft";
  const FileState& state = versions.after.at(path);
  local::unlink_guarded(draft);
  FERRY_TRY(copy_file(local::joined(tree, path), state, draft));
  if (!local::rename_guarded(draft, path_of_copy(state.inode, directory)))
    return fail_errno("cannot rename {}", draft);
  room = {room.bytes - bytes, room.files - 1};
  return {};
}

}  // namespace

FilesToCopy files_to_copy(const Plan& plan, const Versions& versions, Duration job_started) {
  std::vector<std::string> paths;
  std::set<std::uint64_t> inodes;
  for (const Step& step : plan.steps) {
    if (step.kind != Step::Kind::put) continue;
    const FileState& file = versions.after.at(step.source);
    if (S_ISREG(file.mode) && inodes.insert(file.inode).second) paths.push_back(step.source);
  }
  const auto input = std::ranges::stable_partition(paths, [&](const std::string& path) {
    const FileState& file = versions.after.at(path);
    const auto before = versions.before.find(path);
    return before == versions.before.end() || file.modified >= job_started ||
           !local::have_equal_contents(before->second, file);
  });
  const std::size_t output_count = paths.size() - input.size();
  return {std::move(paths), output_count};
}

Result<> make_own_copies(const std::string& tree, const FilesToCopy& files,
                         const Versions& versions, Room room, const std::string& directory) {
  std::size_t linked = 0;
  for (std::size_t index = 0; index < files.paths.size(); ++index) {
    FERRY_TRY(check_not_abandoned());
    const std::string& path = files.paths[index];
    const Result<> copied = make_own_copy(tree, path, versions, room, directory);
    if (!copied && index < files.output_count) return copied;
    linked += copied ? 0 : 1;
  }
  if (linked > 0) log_warning("files: {} input files of {} get their names by links", linked, tree);
  return {};
}

Fd open_own_copy(int original, const std::string& directory) {
  const std::optional<local::Status> status = local::status_at(original, "");
  if (!status) return {};
  return local::open_guarded(path_of_copy(status->id.inode, directory), O_PATH).value_or(Fd());
}

}  // namespace ferry::image::home
