#include "image/home/clones.h"

#include <fcntl.h>
#include <linux/fs.h>
#include <sys/ioctl.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include "image/files/file.h"
#include "image/home/open_way.h"
#include "image/home/shared_blocks.h"
#include "image/local/guarded.h"
#include "image/local/paths.h"

namespace ferry::image::home {
namespace {

constexpr std::uint64_t clone_bytes_min = 64 * kibibyte;

bool is_large_file(const FileState& file) {
  return S_ISREG(file.mode) && file.size >= clone_bytes_min;
}

// By path: the first file with its contents, for those that have one name.
std::map<std::string, std::string> find_equal_files(const Versions& versions,
                                                    const std::vector<std::string>& paths) {
  std::map<std::pair<std::uint64_t, std::uint64_t>, std::string> firsts;
  std::map<std::string, std::string> equal;
  for (const std::string& path : paths) {
    const FileState& file = versions.after.at(path);
    if (!is_large_file(file) || versions.details.at(path).links > 1) continue;
    const std::string& first =
        firsts.try_emplace({file.size, file.contents_digest}, path).first->second;
    if (first != path) equal[path] = first;
  }
  return equal;
}

Result<> give_properties(const std::string& clone, const std::string& path,
                         const Versions& versions) {
  const FileState& state = versions.after.at(path);
  Metadata metadata = versions.details.at(path).metadata;
  metadata.mode = state.mode & ALLPERMS;
  metadata.owner = state.owner;
  metadata.group = state.group;
  metadata.restrictions = 0;  // the step that names it sets them
  const AcceptedLosses none;
  std::set<std::string> warnings;
  const Fd place = FERRY_TRY(local::open_guarded(clone, O_PATH));
  FERRY_TRY(apply_metadata({path_to(place.get()), path}, metadata, {none, warnings}));
  local::touch_guarded(clone, unix_time(), state.modified);
  return {};
}

Result<> make_clone(const std::string& tree, const std::string& path, const std::string& first) {
  const Fd top = FERRY_TRY(local::open_guarded(tree, O_PATH | O_DIRECTORY));
  const OpenWay to_source(top.get(), first, R_OK);
  const Fd source = FERRY_TRY(local::open_guarded(local::joined(tree, first), O_RDONLY));
  const Fd clone =
      FERRY_TRY(local::open_guarded(local::joined(tree, path), O_WRONLY | O_CREAT | O_EXCL));
  if (ioctl(clone.get(), FICLONE, source.get()) != 0) return fail_errno("cannot clone {}", path);
  return {};
}

// Takes files from the end of `paths` that fill half of the free room, and one at least. The names
// of one file are side by side, and stay together.
std::vector<std::string> take_batch(std::vector<std::string>& paths, const Versions& versions,
                                    const RealFiles& real) {
  struct statvfs disk{};
  fstatvfs(real.top(), &disk);
  std::vector<std::string> batch;
  for (std::uint64_t bytes = 0; !paths.empty(); paths.pop_back()) {
    if (batch.empty() ||
        versions.after.at(batch.back()).inode != versions.after.at(paths.back()).inode) {
      bytes += versions.details.at(paths.back()).allocated_bytes;
      if (!batch.empty() && bytes > disk.f_bavail * disk.f_frsize / 2) break;
    }
    batch.push_back(paths.back());
  }
  return batch;
}

Result<> move_into(int tree, const std::string& batch_tree, const std::string& path) {
  const Fd from = FERRY_TRY(local::open_guarded(batch_tree, O_PATH | O_DIRECTORY));
  const OpenWay way_out(from.get(), local::directory_of(path), W_OK | X_OK);
  const OpenWay way_in(tree, local::directory_of(path), W_OK | X_OK);
  if (renameat(from.get(), path.c_str(), tree, path.c_str()) == 0) return {};
  return fail_errno("cannot move {} out of {}", path, batch_tree);
}

// `tree` is in `staging`, and has the directories of these files.
Result<> fetch_sharing_blocks(const Supply& supply, const Versions& versions, const RealFiles& real,
                              std::vector<std::string> paths, const std::string& staging,
                              int tree) {
  SharedBlocks blocks;
  for (const auto& [path, state] : versions.before) {
    if (S_ISREG(state.mode) && state.size >= clone_bytes_min) blocks.offer(real.top(), path);
  }
  while (!paths.empty()) {
    const std::string directory = fmt::format("{}/batch-{}", staging, paths.size());
    FERRY_TRY(local::make_guarded_directory(directory));
    const std::vector<std::string> batch = take_batch(paths, versions, real);
    const std::string batch_tree = FERRY_TRY(
        supply.fetch(batch, directory, std::bind_front(&SharedBlocks::share_written, &blocks)));
    for (const std::string& path : batch) {
      FERRY_TRY(move_into(tree, batch_tree, path));
      blocks.share(tree, path);
    }
  }
  return {};
}

}  // namespace

bool has_clones(const RealFiles& real) {
  const auto make_file = [&] {
    return Fd(openat(real.top(), ".", O_TMPFILE | O_RDWR | O_CLOEXEC, S_IRUSR | S_IWUSR));
  };
  const Fd source = make_file();
  return ioctl(make_file().get(), FICLONE, source.get()) == 0;
}

Result<std::string> fetch_as_clones(const Supply& supply, const Versions& versions,
                                    const RealFiles& real, const std::vector<std::string>& paths,
                                    const std::string& staging) {
  const std::map<std::string, std::string> equal = find_equal_files(versions, paths);
  std::vector<std::string> fetched;
  std::vector<std::string> large;
  for (const std::string& path : std::set(paths.begin(), paths.end())) {
    const bool is_large = is_large_file(versions.after.at(path));
    fetched.push_back(is_large ? local::directory_of(path) : path);
    if (is_large && !equal.contains(path)) large.push_back(path);
  }
  std::ranges::sort(large, {}, [&](const auto& path) { return versions.after.at(path).inode; });
  std::string tree = FERRY_TRY(supply.fetch(fetched, staging, {}));
  const Fd top = FERRY_TRY(local::open_guarded(tree, O_PATH | O_DIRECTORY));
  FERRY_TRY(fetch_sharing_blocks(supply, versions, real, std::move(large), staging, top.get()));
  for (const auto& [path, first] : equal) {
    const OpenWay way(top.get(), local::directory_of(path), W_OK | X_OK);
    FERRY_TRY(make_clone(tree, path, first));
    FERRY_TRY(give_properties(local::joined(tree, path), path, versions));
  }
  return tree;
}

}  // namespace ferry::image::home
