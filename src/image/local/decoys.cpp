#include "image/local/decoys.h"

#include <fcntl.h>
#include <linux/limits.h>
#include <unistd.h>

#include "image/local/guarded.h"
#include "image/local/paths.h"
#include "image/local/status.h"

namespace ferry::image::local {
namespace {

constexpr std::string_view decoy_mark = ".decoy";

std::string ending_of(const std::string& path) {
  const std::string name = last_name_of(path);
  return name.substr(std::min(name.rfind('.'), name.size()));
}

std::string decoy_of(const StoredRoot& root, const std::string& path) {
  std::string name = last_name_of(path);
  return joined(root.directory, name.insert(name.size() - ending_of(path).size(), decoy_mark));
}

// By the paths of their files. A store of release 0.2 has no list.
FileStates read_decoys(const StoredRoot& root) {
  return read_states(root.file("decoys")).value_or(FileStates());
}

Result<> append_decoys(const StoredRoot& root, const std::vector<StateChange>& changes) {
  if (changes.empty()) return {};
  const Fd list = FERRY_TRY(open_guarded(root.file("decoys"), O_WRONLY | O_CREAT | O_APPEND));
  fchmod(list.get(), S_IRUSR | S_IWUSR);
  return append_states(list.get(), changes);
}

bool is_gone(const std::string& path) {
  return !status_at(AT_FDCWD, path) && has_vanished(errno);
}

bool is_taken(const StoredRoot& root, const std::string& path) {
  return is_gone(decoy_of(root, path)) && is_gone(joined(root.tree(), path));
}

bool imitate(const StoredRoot& root, const std::string& path, int flags) {
  const std::optional<Status> file = status_at(AT_FDCWD, joined(root.tree(), path));
  if (!file) return false;
  const Result<Fd> decoy = open_guarded(decoy_of(root, path), O_WRONLY | flags);
  if (!decoy || ftruncate(decoy->get(), static_cast<off_t>(file->size)) != 0) return false;
  touch_guarded(decoy_of(root, path), file->accessed, file->times.modified);
  return true;
}

// The largest come first.
std::vector<std::pair<std::string, FileState>> largest_of_new_endings(
    const std::vector<StateChange>& arrived, const FileStates& known) {
  std::map<std::string, std::pair<std::string, FileState>> by_ending;
  for (const auto& [path, state] : arrived) {
    if (!state || !S_ISREG(state->mode) || last_name_of(path).size() + decoy_mark.size() > NAME_MAX)
      continue;
    auto& largest = by_ending[ending_of(path)];
    if (state->size >= largest.second.size) largest = {path, *state};
  }
  for (const auto& [path, state] : known) by_ending.erase(ending_of(path));
  std::vector<std::pair<std::string, FileState>> files;
  files.reserve(by_ending.size());
  for (auto& [ending, file] : by_ending) files.push_back(std::move(file));
  std::ranges::sort(files, std::greater(), [](const auto& file) { return file.second.size; });
  return files;
}

}  // namespace

Result<> add_decoys(const StoredRoot& root, const std::vector<StateChange>& arrived) {
  const FileStates known = read_decoys(root);
  std::vector<StateChange> added;
  for (const auto& [path, state] : largest_of_new_endings(arrived, known)) {
    if (known.size() + added.size() >= decoys_max) break;
    // A disk that is short of inodes does without.
    if (!imitate(root, path, O_CREAT)) continue;
    added.push_back({path, state});
  }
  return append_decoys(root, added);
}

Result<> renew_decoys(const StoredRoot& root) {
  std::vector<StateChange> given_up;
  for (const auto& [path, state] : read_decoys(root)) {
    if (!imitate(root, path, 0) && !is_taken(root, path)) given_up.push_back({path});
  }
  touch_guarded(root.file("decoys"));
  return append_decoys(root, given_up);
}

std::optional<std::string> find_taken_decoy(const StoredRoot& root) {
  for (const auto& [path, state] : read_decoys(root)) {
    if (is_taken(root, path)) return last_name_of(decoy_of(root, path));
  }
  return std::nullopt;
}

}  // namespace ferry::image::local
