#include "image/home/clones.h"

#include <fcntl.h>
#include <linux/fs.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include "image/home/open_way.h"
#include "image/local/paths.h"

namespace ferry::image::home {
namespace {

constexpr std::uint64_t clone_bytes_min = 64 * kibibyte;

// By path: the first file with its contents, for those that are no hard links of that one.
std::map<std::string, std::string> find_equal_files(const Versions& versions,
                                                    const std::vector<std::string>& paths) {
  std::map<std::pair<std::uint64_t, std::uint64_t>, std::string> firsts;
  std::map<std::string, std::string> equal;
  for (const std::string& path : paths) {
    const FileState& file = versions.after.at(path);
    if (!S_ISREG(file.mode) || file.size < clone_bytes_min || versions.details.at(path).links > 1)
      continue;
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
  FERRY_TRY(apply_metadata({clone, path}, metadata, {none, warnings}));
  set_times(clone, unix_time(), state.modified);
  return {};
}

Result<> make_clone(const std::string& tree, const std::string& path, const std::string& first) {
  const Fd top = FERRY_TRY(open_file(tree, O_PATH | O_DIRECTORY));
  const OpenWay to_source(top.get(), first, R_OK);
  const Fd source = FERRY_TRY(open_file(local::joined(tree, first), O_RDONLY));
  const Fd clone = FERRY_TRY(open_file(local::joined(tree, path), O_WRONLY | O_CREAT | O_EXCL));
  if (ioctl(clone.get(), FICLONE, source.get()) != 0) return fail_errno("cannot clone {}", path);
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
                                    const std::vector<std::string>& paths,
                                    const std::string& staging) {
  const std::map<std::string, std::string> equal = find_equal_files(versions, paths);
  std::vector<std::string> fetched;
  fetched.reserve(paths.size());
  for (const std::string& path : paths)
    fetched.push_back(equal.contains(path) ? local::directory_of(path) : path);
  std::string tree = FERRY_TRY(supply.fetch(fetched, staging));
  const Fd top = FERRY_TRY(open_file(tree, O_PATH | O_DIRECTORY));
  for (const auto& [path, first] : equal) {
    const OpenWay way(top.get(), local::directory_of(path), W_OK | X_OK);
    FERRY_TRY(make_clone(tree, path, first));
    FERRY_TRY(give_properties(local::joined(tree, path), path, versions));
  }
  return tree;
}

}  // namespace ferry::image::home
