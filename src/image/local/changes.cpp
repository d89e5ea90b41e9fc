#include "image/local/changes.h"

#include <fcntl.h>

#include "image/local/blocks.h"
#include "image/local/parallel.h"
#include "image/local/paths.h"
#include "image/local/readable_copy.h"
#include "image/local/store.h"
#include "image/local/tree_sender.h"
#include "image/proc.h"
#include "image/wire.h"

namespace ferry::image::local {
namespace {

// `place` is a descriptor with O_PATH.
Result<FileState> read_state_at(int place, const Status& status, const std::string& name) {
  std::uint64_t digest = 0;
  if (S_ISLNK(status.mode)) digest = digest_of(as_bytes(link_target_at(place, "")));
  if (S_ISREG(status.mode)) {
    const Fd file(open(path_to(place).c_str(), O_RDONLY | O_CLOEXEC));
    if (!file) return fail_errno("cannot read {}", name);
    keep_access_time(file.get());
    const Extent all{0, static_cast<off_t>(status.size)};
    digest = digest_of_contents(FERRY_TRY(digest_blocks(file.get(), all, name)));
  }
  return state_of(status, FERRY_TRY(metadata_at(place)), digest);
}

// On a tmpfs, a store through a mapping may leave no time.
Result<FileStates> read_present_states(const StoredRoot& root) {
  const FileStates arrived = FERRY_TRY(read_states(root.directory + "/arrived"));
  const auto copy = FERRY_TRY(ReadableCopy::open(root));
  const Tree& tree = copy->tree();
  const bool has_true_times = !is_in_memory(copy->top());
  std::vector<std::pair<std::string, Status>> all{{".", tree.front().status}};
  for (const Directory& directory : tree) {
    for (const Entry& entry : directory.entries)
      all.emplace_back(joined(directory.path, entry.name), entry.status);
  }
  std::vector<std::pair<std::string, FileState>> states(all.size());
  const auto read_one = [&](std::size_t index) -> Result<> {
    const auto& [path, status] = all[index];
    const auto old = arrived.find(path);
    if (has_true_times && old != arrived.end() && old->second.inode == status.id.inode &&
        old->second.changed == status.times.changed &&
        status.times.changed < root.record.activated) {
      states[index] = *old;
      return {};
    }
    const std::string name = joined(root.tree(), path);
    const Fd place = open_below(copy->top(), path, O_PATH);
    if (!place) return fail_errno("cannot read {}", name);
    states[index] = {path, FERRY_TRY(read_state_at(place.get(), status, name))};
    return {};
  };
  FERRY_TRY(for_each_in_parallel(all.size(), read_one));
  return FileStates(states.begin(), states.end());
}

std::optional<FileState> state_in(const FileStates& states, const std::string& path) {
  const auto found = states.find(path);
  return found == states.end() ? std::nullopt : std::optional(found->second);
}

}  // namespace

Result<std::vector<Change>> list_changes(const StoredRoot& root) {
  FERRY_TRY(check_intact(root));
  const FileStates origin = FERRY_TRY(read_origin(root));
  const FileStates baseline = FERRY_TRY(read_states(root.directory + "/baseline"));
  FileStates now = FERRY_TRY(read_present_states(root));
  for (const auto& [path, passed] : FERRY_TRY(read_passed(root))) {
    const std::optional<FileState> state = state_in(now, path);
    if (state && state->modified == passed.modified &&
        state->contents_digest == passed.contents_digest)
      now.erase(path);
  }
  std::vector<Change> changes;
  for (const auto& [path, state] : now) {
    const std::optional<FileState> first = state_in(baseline, path);
    if (!first || !is_equal_copy(*first, state))
      changes.push_back({path, state_in(origin, path), state});
  }
  for (const auto& [path, state] : origin) {
    if (!now.contains(path)) changes.push_back({path, state, std::nullopt});
  }
  std::ranges::sort(changes, {}, [](const Change& change) {
    return change.path == "." ? std::string_view() : std::string_view(change.path);
  });
  FERRY_TRY(check_intact(root));
  return changes;
}

Result<FileStates> read_origin(const StoredRoot& root) {
  return read_states(root.directory + "/origin");
}

Result<std::optional<FileState>> read_state(const std::string& path) {
  const Fd place(open(path.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC));
  if (!place && has_vanished(errno)) return std::nullopt;
  const std::optional<Status> status = place ? status_at(place.get(), "") : std::nullopt;
  if (!status) return fail_errno("cannot read {}", path);
  return FERRY_TRY(read_state_at(place.get(), *status, path));
}

bool is_equal_copy(const FileState& one, const FileState& other) {
  return one.mode == other.mode && one.owner == other.owner && one.group == other.group &&
         one.size == other.size && one.contents_digest == other.contents_digest &&
         one.attributes_digest == other.attributes_digest &&
         (S_ISDIR(one.mode) || one.modified == other.modified);
}

}  // namespace ferry::image::local
