#include "image/local/pinned_files.h"

#include "image/local/events.h"
#include "image/local/paths.h"

namespace ferry::image::local {

PinnedFiles::PinnedFiles(const std::vector<Bind>& binds) {
  for (const Bind& bind : binds) {
    if (bind.from.find(store_prefix) != bind.from.npos || !is_regular_file(bind.from)) continue;
    if (!events_) events_.reset(inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
    const int watch =
        inotify_add_watch(events_.get(), directory_of(bind.from).c_str(), IN_CREATE | IN_MOVED_TO);
    binds_.emplace(std::pair(watch, last_name_of(bind.from)), bind);
  }
}

std::vector<Bind> PinnedFiles::take_replaced() {
  std::set<std::pair<int, std::string>> names;
  bool has_lost_events = false;
  for_each_event(events_.get(), [&](const Event& event) {
    has_lost_events |= (event.mask & IN_Q_OVERFLOW) != 0;
    if (binds_.contains({event.watch, event.name})) names.emplace(event.watch, event.name);
  });
  if (names.empty() && !has_lost_events) return {};
  std::vector<Bind> replaced;
  for (const auto& [name, bind] : binds_) {
    if ((has_lost_events || names.contains(name)) && is_regular_file(bind.from))
      replaced.push_back(bind);
  }
  return replaced;
}

}  // namespace ferry::image::local
