#include "image/local/removal_times.h"

#include <fcntl.h>

#include <algorithm>

#include "image/local/changes.h"
#include "image/local/events.h"
#include "image/local/guarded.h"
#include "image/local/paths.h"
#include "image/wire.h"

namespace ferry::image::local {
namespace {

// The user's programs share the kernel's limit, which may be as low as 8,192.
constexpr std::size_t removal_watches_max = 512;

using RemovalBatch = std::vector<StateChange>;  // an empty one is the last
constexpr std::size_t batch_removals_max = 64;  // so the longest paths fit in a block

constexpr const char* removals_file = "removals";
constexpr std::hash<std::string> digest_of_entry_name;

void append_removals(const StoredRoot& root, const std::vector<StateChange>& removals) {
  const Result<Fd> list = open_guarded(root.file(removals_file), O_WRONLY | O_CREAT | O_APPEND);
  if (const Result<Fd> lock = lock_ledger(root); list && lock)
    std::ignore = append_states(list->get(), removals);
}

// The ranks run on during a move, and whatever is still there now is removed later.
std::vector<StateChange> list_removals_so_far(const StoredRoot& root) {
  const Duration now = unix_time();
  RemovalTimes times = read_removal_times(root);
  const Result<FileStates> origin = read_origin(root);
  const Fd top = open_guarded(root.tree(), O_PATH | O_DIRECTORY).value_or(Fd());
  if (origin && origin->size() > 1) {
    for (const auto& [path, left] : *origin) {
      if (!S_ISDIR(left.mode) && !open_below(top.get(), path, O_PATH))
        times.emplace(path, time_of_removal(times, path).value_or(Duration()));
    }
    times["."] = now;
  }
  std::vector<StateChange> removals;
  removals.reserve(times.size());
  for (const auto& [path, time] : times) removals.push_back({path, FileState{.changed = time}});
  return removals;
}

}  // namespace

RemovalTimes read_removal_times(const StoredRoot& root) {
  RemovalTimes times;
  for (const auto& [path, state] : read_states(root.file(removals_file)).value_or(FileStates()))
    times.emplace_hint(times.end(), path, state.changed);
  return times;
}

std::optional<Duration> time_of_removal(const RemovalTimes& times, const std::string& path) {
  const auto found = times.find(times.contains(path) ? path : ".");
  return found != times.end() ? std::optional(found->second) : std::nullopt;
}

void note_removal_time(const StoredRoot& root, const std::vector<std::string>& paths,
                       Duration time) {
  if (paths.empty()) return;
  const RemovalTimes known = read_removal_times(root);
  std::vector<StateChange> removals;
  for (const std::string& path : paths) {
    if (time_of_removal(known, path) < time) removals.push_back({path, FileState{.changed = time}});
  }
  if (!removals.empty()) append_removals(root, removals);
}

Result<> send_removal_times(Stream& stream, const StoredRoot& from) {
  const std::vector<StateChange> removals = list_removals_so_far(from);
  for (std::span rest(removals);;) {
    const auto batch = rest.first(std::min(rest.size(), batch_removals_max));
    FERRY_TRY(send_message(stream, RemovalBatch(batch.begin(), batch.end())));
    if (batch.empty()) break;
    rest = rest.subspan(batch.size());
  }
  if (removals.empty()) return {};
  FERRY_TRY(receive_message<bool>(stream));
  return send_message(stream, unix_time());
}

// This clock is read before the sender's, so a delay can only make the times earlier.
Result<> receive_removal_times(Stream& stream, const StoredRoot& to) {
  std::vector<StateChange> removals;
  for (RemovalBatch batch; !(batch = FERRY_TRY(receive_message<RemovalBatch>(stream))).empty();)
    std::ranges::move(batch, std::back_inserter(removals));
  if (removals.empty()) return {};
  const Duration asked = unix_time();
  FERRY_TRY(send_message(stream, true));
  const Duration skew = asked - FERRY_TRY(receive_message<Duration>(stream));
  for (StateChange& removal : removals) {
    if (removal.state) removal.state->changed += skew;
  }
  append_removals(to, removals);
  return {};
}

RemovalWatch::RemovalWatch(const std::vector<StoredRoot>& roots) {
  for (const StoredRoot& root : roots) watch(root);
}

void RemovalWatch::watch(const StoredRoot& root) {
  std::map<std::string, std::vector<std::size_t>> by_directory;
  for (const auto& [path, state] : read_origin(root).value_or(FileStates())) {
    if (!S_ISDIR(state.mode))
      by_directory[directory_of(path)].push_back(digest_of_entry_name(last_name_of(path)));
  }
  for (auto& [directory, digests] : by_directory) {
    if (watched_.size() == removal_watches_max) return;
    if (!events_) events_ = Fd(inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
    const int watch = inotify_add_watch(events_.get(), joined(root.tree(), directory).c_str(),
                                        IN_DELETE | IN_MOVED_FROM | IN_ONLYDIR | IN_DONT_FOLLOW);
    std::ranges::sort(digests);
    if (watch >= 0) watched_[watch] = {&root, directory, std::move(digests)};
  }
}

// Each name is noted once, which bounds the list.
void RemovalWatch::note_removals() {
  const FileState earliest{.changed = std::exchange(last_look_, unix_time())};
  std::map<const StoredRoot*, std::vector<StateChange>> removals;
  for_each_event(events_.get(), [&](const Event& event) {
    const auto found = watched_.find(event.watch);
    if (found == watched_.end()) return;
    auto& [root, directory, digests] = found->second;
    const auto known = std::ranges::equal_range(digests, digest_of_entry_name(event.name));
    if (known.empty()) return;
    digests.erase(known.begin(), known.end());
    removals[root].push_back({joined(directory, event.name), earliest});
  });
  for (const auto& [root, list] : removals) append_removals(*root, list);
}

}  // namespace ferry::image::local
