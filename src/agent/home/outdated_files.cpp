#include "agent/home/outdated_files.h"

#include <fcntl.h>
#include <unistd.h>

#include <cstdio>

#include "image/home/early_copies.h"
#include "image/local/early_list.h"
#include "image/local/guarded.h"
#include "image/local/paths.h"

namespace ferry::agent::home {
namespace {

namespace local = image::local;
using protocol::home::OldFile;

// The node may have lost power before it noted which version of a copy has the name.
Result<std::vector<OldFile>> find_early_copies(const std::string& root, local::MarkId id) {
  std::vector<OldFile> files;
  const local::EarlyList list = FERRY_TRY(local::read_early_list(root, id));
  for (const local::EarlyCopy& copy : list.copies) {
    const std::string path = local::joined(root, copy.path);
    const auto status = local::status_at(AT_FDCWD, path);
    const auto is_there = [&](const std::optional<local::FileState>& version) {
      return version && version->size == status->size &&
             version->modified == status->times.modified;
    };
    if (status && S_ISREG(status->mode) && (is_there(copy.present) || is_there(copy.next)))
      files.push_back({path, status->times.changed});
  }
  return files;
}

bool is_still_there(const OldFile& file) {
  const auto status = local::status_at(AT_FDCWD, file.path);
  return status && S_ISREG(status->mode) && status->times.changed <= file.changed;
}

// Another launch may have been first.
Result<> rename_below(const Fd& top, const std::string& path, const std::string& suffix) {
  const Fd directory =
      local::open_below(top.get(), local::directory_of(path), O_RDONLY | O_DIRECTORY);
  const std::string name = local::last_name_of(path);
  const std::string other = name.substr(0, NAME_MAX - suffix.size()) + suffix;
  const bool is_renamed = directory && renameat2(directory.get(), name.c_str(), directory.get(),
                                                 other.c_str(), RENAME_NOREPLACE) == 0;
  if (is_renamed || errno == ENOENT) return {};
  return fail("cannot rename {}: {}", path, std::strerror(errno));
}

}  // namespace

// A rename changes the time of all the file's links, so all files are judged first.
Result<std::vector<std::string>> set_outdated_files_aside(const protocol::home::Gather& question,
                                                          const std::string& self) {
  const JobId job = question.job.value_or(0);
  const std::string& root = question.outdated_root;
  std::vector<OldFile> files = FERRY_TRY(find_early_copies(root, local::seal_id(job, self)));
  files.insert(files.end(), question.old_files.begin(), question.old_files.end());
  std::set<std::string> paths;
  for (const OldFile& file : files) {
    if (is_still_there(file)) paths.insert(file.path);
  }
  std::vector<std::string> shown;
  for (const auto& removed : image::home::show_removed_files(root, local::seal_id(job, self), job))
    shown.push_back(local::joined(root, removed.path));
  if (paths.empty()) return shown;
  const Fd top = FERRY_TRY(local::open_guarded(root, O_RDONLY | O_DIRECTORY));
  const std::string suffix = ".before-" + image::home::tag_of(job);
  for (const std::string& path : paths)
    FERRY_TRY(rename_below(top, local::relative_to(path, root), suffix));
  if (syncfs(top.get()) != 0) return fail("cannot sync {}: {}", root, std::strerror(errno));
  paths.insert(shown.begin(), shown.end());
  return std::vector(paths.begin(), paths.end());
}

}  // namespace ferry::agent::home
