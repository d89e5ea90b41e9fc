#include "image/local/pinned_files.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "image/local/events.h"
#include "image/local/paths.h"

namespace ferry::image::local {
namespace {

// A service that starts again makes its socket anew.
bool is_file_or_socket(const std::string& path) {
  constexpr int asks_no_server = AT_SYMLINK_NOFOLLOW | AT_NO_AUTOMOUNT | AT_STATX_DONT_SYNC;
  struct statx found{};
  return statx(AT_FDCWD, path.c_str(), asks_no_server, STATX_TYPE, &found) == 0 &&
         (S_ISREG(found.stx_mode) || S_ISSOCK(found.stx_mode));
}

}  // namespace

PinnedFiles::PinnedFiles(const std::vector<Bind>& binds) {
  for (const Bind& bind : binds) {
    if (bind.from.find(store_prefix) != bind.from.npos || !is_file_or_socket(bind.from)) continue;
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
    if ((has_lost_events || names.contains(name)) && is_file_or_socket(bind.from))
      replaced.push_back(bind);
  }
  return replaced;
}

}  // namespace ferry::image::local
