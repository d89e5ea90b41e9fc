#include "image/local/pinned_files.h"

#include <fcntl.h>

#include "base/log.h"
#include "image/local/events.h"
#include "image/local/paths.h"
#include "image/proc.h"

namespace ferry::image::local {
namespace {

std::string mount_namespace_of(int pid) {
  return read_link(proc_path(pid, "ns/mnt")).value_or("");
}

// A file server that is mounted there is not asked.
bool is_regular_file(const std::string& path) {
  struct statx found{};
  return statx(AT_FDCWD, path.c_str(), AT_SYMLINK_NOFOLLOW | AT_NO_AUTOMOUNT | AT_STATX_DONT_SYNC,
               STATX_TYPE, &found) == 0 &&
         S_ISREG(found.stx_mode);
}

}  // namespace

PinnedFiles::PinnedFiles(const std::vector<Bind>& binds) {
  for (const Bind& bind : binds) {
    if (bind.from.find(store_prefix) != bind.from.npos || !is_regular_file(bind.from)) continue;
    if (!events_) events_.reset(inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
    const int watch =
        inotify_add_watch(events_.get(), directory_of(bind.from).c_str(), IN_CREATE | IN_MOVED_TO);
    binds_.emplace(std::pair(watch, last_name_of(bind.from)), bind);
  }
}

void PinnedFiles::add_rank(int pid) {
  namespaces_[pid] = mount_namespace_of(pid);
}

void PinnedFiles::renew() {
  std::set<std::pair<int, std::string>> names;
  bool has_lost_events = false;
  for_each_event(events_.get(), [&](const Event& event) {
    has_lost_events |= (event.mask & IN_Q_OVERFLOW) != 0;
    if (binds_.contains({event.watch, event.name})) names.emplace(event.watch, event.name);
  });
  if (names.empty() && !has_lost_events) return;
  std::vector<Bind> replaced;
  for (const auto& [name, bind] : binds_) {
    if ((has_lost_events || names.contains(name)) && is_regular_file(bind.from))
      replaced.push_back(bind);
  }
  for (const auto& [pid, name_space] : namespaces_) {
    if (mount_namespace_of(pid) != name_space) continue;
    if (const Result<> renewed = rebind_for(pid, replaced); !renewed)
      log_warning("a rank keeps the old version of a file: {}", renewed.error().message);
  }
}

}  // namespace ferry::image::local
