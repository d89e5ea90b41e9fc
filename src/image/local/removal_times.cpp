#include "image/local/removal_times.h"

#include <fcntl.h>

#include <algorithm>

#include "image/local/changes.h"
#include "image/local/events.h"
#include "image/local/paths.h"

namespace ferry::image::local {
namespace {

// The user's programs share the kernel's limit, which may be as low as 8,192.
constexpr std::size_t removal_watches_max = 512;

constexpr const char* removals_file = "removals";
constexpr std::hash<std::string> digest_of_entry_name;

void append_removals(const StoredRoot& root, const std::vector<StateChange>& removals) {
  const Result<Fd> list = open_file(root.file(removals_file), O_WRONLY | O_CREAT | O_APPEND);
  if (list) std::ignore = append_states(list->get(), removals);
}

}  // namespace

RemovalTimes read_removal_times(const StoredRoot& root) {
  RemovalTimes times;
  for (const auto& [path, state] : read_states(root.file(removals_file)).value_or(FileStates()))
    times.emplace_hint(times.end(), path, state.changed);
  return times;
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
