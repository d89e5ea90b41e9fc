#include "image/local/unused_disks.h"

#include <fcntl.h>
#include <sys/inotify.h>

#include <future>

#include "base/catching.h"
#include "base/log.h"
#include "base/thread_without_signals.h"
#include "base/timeouts/file_systems.h"
#include "image/local/events.h"
#include "image/local/paths.h"

namespace ferry::image::local {

bool directory_answers(const std::string& path) {
  const Fd directory(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory) return errno == EACCES || has_vanished(errno);
  return status_at(directory.get(), "") && list_names(directory.get()) &&
         metadata_at(directory.get());
}

bool is_unused(const Tree& tree, Duration since) {
  constexpr std::size_t directories_max = 64;
  const auto has_nothing = [&](const Directory& directory) {
    // The agent makes names of its own in /tmp, which may be a part of another root.
    const bool is_like_tmp = (directory.status.mode & (S_ISVTX | S_IWOTH)) == (S_ISVTX | S_IWOTH);
    return (directory.path == "." || directory.is_shared ||
            (is_like_tmp && directory.status.times.born < since) ||
            directory.status.times.changed < since) &&
           std::ranges::all_of(directory.entries,
                               [](const Entry& entry) { return S_ISDIR(entry.status.mode); });
  };
  return tree.size() <= directories_max && std::ranges::all_of(tree, has_nothing);
}

bool works_in_time(std::function<bool()> probe) {
  return catching([&]() -> Result<bool> {
           std::packaged_task<bool()> task(std::move(probe));
           std::future<bool> outcome = task.get_future();
           start_thread_without_signals(std::move(task)).detach();
           return outcome.wait_for(timeouts::unused_disk_answer) == std::future_status::ready &&
                  outcome.get();
         })
      .value_or(true);
}

void UnusedDisks::add_disk(const std::string& point) {
  directories_[point] = {point};
}

void UnusedDisks::mark_used(const std::string& point) {
  directories_.erase(point);
}

void UnusedDisks::watch(const std::string& point, const std::string& root, const Tree& tree) {
  if (!directories_.contains(point)) return;
  if (!events_) events_.reset(inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
  for (const Directory& directory : tree) {
    const std::string path = joined(root, directory.path);
    const int number = inotify_add_watch(events_.get(), path.c_str(), IN_CREATE | IN_MOVED_TO);
    if (number < 0) return mark_used(point);
    points_[number] = point;
    directories_[point].push_back(path);
  }
}

void UnusedDisks::take_events() const {
  for_each_event(events_.get(), [&](const Event& event) {
    if (!points_.contains(event.watch)) return directories_.clear();  // events have been lost
    if (!is_own_name(event.name)) directories_.erase(points_.at(event.watch));
  });
}

void UnusedDisks::leave_out_failed(Disks& here) const {
  std::unique_lock lock(mutex_);
  take_events();
  const auto unused = directories_;
  lock.unlock();
  for (Mount& mount : here.mounts) {
    const auto found = unused.find(mount.point);
    if (found == unused.end() || works_in_time([paths = found->second] {
          return std::ranges::all_of(paths, directory_answers);
        }))
      continue;
    log_warning("{} does not answer, and is left out; the job has no files there", mount.point);
    mount.is_writable = false;
    mount.type.clear();
  }
}

bool UnusedDisks::is_still_unused(const std::string& point) const {
  const std::scoped_lock lock(mutex_);
  take_events();
  return directories_.contains(point);
}

}  // namespace ferry::image::local
