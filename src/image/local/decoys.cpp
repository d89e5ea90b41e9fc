#include "image/local/decoys.h"

#include <fcntl.h>
#include <linux/limits.h>
#include <unistd.h>

#include <set>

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
  return !status_at(AT_FDCWD, held_path(path)) && has_vanished(errno);
}

bool is_taken(const StoredRoot& root, const std::string& path) {
  return is_gone(decoy_of(root, path)) && is_gone(joined(root.tree(), path));
}

bool imitate(const StoredRoot& root, const std::string& path, int flags) {
  const std::optional<Status> file = status_at(AT_FDCWD, held_path(joined(root.tree(), path)));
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

bool is_of_later_file(const StoredRoot& root, const FileState& listed) {
  return listed.changed > root.record.activated;
}

std::uint64_t size_at(const std::string& path) {
  return status_at(AT_FDCWD, held_path(path)).value_or(Status()).size;
}

// Whether a cleaner that takes this file for its size leaves a decoy gone with its file.
bool is_covered(const StoredRoot& root, const FileStates& listed, const std::string& path,
                std::uint64_t size) {
  return std::ranges::any_of(listed, [&](const auto& each) {
    if (ending_of(each.first) != ending_of(path)) return false;
    const std::string decoy = decoy_of(root, each.first);
    const std::string file = joined(root.tree(), each.first);
    return !is_gone(decoy) && size_at(decoy) >= size && (is_gone(file) || size_at(file) >= size);
  });
}

// Of the later ones. Numbered files each have another ending, and the largest must find a place.
void drop_smallest(const StoredRoot& root, FileStates& listed) {
  std::set<std::pair<std::uint64_t, std::string>> by_size;
  for (const auto& [path, state] : listed) {
    const std::string decoy = decoy_of(root, path);
    if (is_of_later_file(root, state) && !is_gone(decoy)) by_size.emplace(size_at(decoy), path);
  }
  if (!by_size.empty()) listed.erase(by_size.begin()->second);
}

Result<> write_decoys(const StoredRoot& root, const FileStates& listed) {
  const std::string draft = root.file("decoys.new");
  const Fd list = FERRY_TRY(open_guarded(draft, O_WRONLY | O_CREAT | O_TRUNC));
  fchmod(list.get(), S_IRUSR | S_IWUSR);
  FERRY_TRY(append_states(list.get(), as_changes(listed)));
  if (rename_guarded(draft, root.file("decoys"))) return {};
  return fail_errno("cannot rename {}", draft);
}

// A decoy leaves the list before it leaves the disk, or it would look like one that was taken.
Result<> replace_decoys(const StoredRoot& root, const FileStates& before, const FileStates& now) {
  Result<> written = write_decoys(root, now);
  std::set<std::string> unused;
  for (const auto& [path, state] : written ? before : now) unused.insert(decoy_of(root, path));
  for (const auto& [path, state] : written ? now : before) unused.erase(decoy_of(root, path));
  for (const std::string& decoy : unused) unlink_guarded(decoy);
  return written;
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

// The decoy of a larger file takes the place of an earlier one that this has made. One that is gone
// is not made again, since a cleaner may be on its way to the file.
Result<> add_later_decoys(const StoredRoot& root, const std::vector<StateChange>& changed) {
  const Fd lock = FERRY_TRY(lock_ledger(root));
  const FileStates before = read_decoys(root);
  FileStates listed = before;
  const auto files = largest_of_new_endings(changed, {});
  for (const auto& [path, state] : files) {
    if (is_covered(root, listed, path, state.size)) continue;
    if (listed.contains(path)) {
      imitate(root, path, 0);
      continue;
    }
    FileStates next = listed;
    std::erase_if(next, [&](const auto& each) {
      return is_of_later_file(root, each.second) && ending_of(each.first) == ending_of(path) &&
             !is_gone(decoy_of(root, each.first));
    });
    if (next.size() >= 2 * decoys_max && path == files.front().first) drop_smallest(root, next);
    if (next.size() >= 2 * decoys_max || !imitate(root, path, O_CREAT)) continue;
    next[path] = state;
    listed = std::move(next);
  }
  return listed == before ? Result<>() : replace_decoys(root, before, listed);
}

Result<> drop_later_decoys(const StoredRoot& root, const IsOutlived& is_outlived) {
  const Fd lock = FERRY_TRY(lock_ledger(root));
  const FileStates before = read_decoys(root);
  FileStates listed = before;
  std::erase_if(listed, [&](const auto& each) {
    return is_of_later_file(root, each.second) && is_outlived(each.first, each.second) &&
           !is_gone(decoy_of(root, each.first));
  });
  return listed == before ? Result<>() : replace_decoys(root, before, listed);
}

Result<> renew_decoys(const StoredRoot& root) {
  const Fd lock = FERRY_TRY(lock_ledger(root));
  const FileStates before = read_decoys(root);
  FileStates listed = before;
  std::erase_if(listed, [&](const auto& each) {
    return !imitate(root, each.first, 0) && !is_taken(root, each.first);
  });
  return replace_decoys(root, before, listed);
}

// Another thread may have given the decoy up since the first reading.
std::optional<std::string> find_taken_decoy(const StoredRoot& root) {
  for (const auto& [path, state] : read_decoys(root)) {
    if (is_taken(root, path) && read_decoys(root).contains(path))
      return last_name_of(decoy_of(root, path));
  }
  return std::nullopt;
}

}  // namespace ferry::image::local
