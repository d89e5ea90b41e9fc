#include "image/local/store_watch.h"

#include <poll.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <atomic>
#include <list>

#include "base/hang_watch.h"
#include "base/thread_without_signals.h"
#include "base/timeouts/file_systems.h"
#include "base/timeouts/image.h"
#include "image/local/canary.h"
#include "image/local/decoys.h"
#include "image/local/empty_copies.h"
#include "image/local/removal_times.h"
#include "image/local/stop_files.h"
#include "image/local/view_upkeep.h"

namespace ferry::image::local {

class StoreWatch::Watcher {
 public:
  Watcher(std::vector<StoredRoot> roots, std::vector<std::string> working_directories,
          std::shared_ptr<const EmptyCopies> empty, std::shared_ptr<ViewUpkeep> upkeep,
          Store::OnDamage on_damage)
      : roots_(std::move(roots)),
        working_directories_(std::move(working_directories)),
        empty_(std::move(empty)),
        upkeep_(std::move(upkeep)),
        on_damage_(std::move(on_damage)) {}

  void run() {
    thread_id_ = gettid();
    thread_id_.notify_all();
    RemovalWatch removals(roots_);
    std::list<StopFiles> stop_files;
    for (const StoredRoot& root : roots_) {
      inotify_add_watch(events_.get(), root.file("canary").c_str(), IN_ATTRIB | IN_DELETE_SELF);
      std::vector<std::string> own = working_directories_;
      std::erase_if(own, [&](const std::string& path) { return root_of(path, roots_) != &root; });
      if (!own.empty()) stop_files.emplace_back(root, own, events_.get());
    }
    Instant renewal = Clock::now() + timeouts::canary_renewal_interval;
    while (!is_ending_ && is_intact()) {
      for_each_event(events_.get(), [&](const Event& event) {
        for (StopFiles& each : stop_files) each.note(event);
      });
      for (StopFiles& each : stop_files) each.update();
      if (upkeep_) upkeep_->renew_names();
      if (Clock::now() >= renewal) {
        for (const StoredRoot& root : roots_) {
          std::ignore = renew_canary(root);
          std::ignore = renew_decoys(root);
        }
        renewal = Clock::now() + timeouts::canary_renewal_interval;
      }
      wait();
      removals.note_removals();
    }
    if (!must_review_ || !is_intact()) return;
    for (StopFiles& each : stop_files) each.review_passed();
  }

  void end(bool must_review) {
    must_review_ = must_review;
    is_ending_ = true;
    eventfd_write(wake_.get(), 1);
    const std::scoped_lock lock(mutex_);
    on_damage_ = {};
  }

  int thread_id() const {
    thread_id_.wait(0);
    return thread_id_;
  }

 private:
  // After an event about a name it rests, so that a busy /tmp wakes it only a few times a second.
  void wait() {
    std::array<pollfd, 4> sources{{{upkeep_ && !rests_ ? upkeep_->name_events() : -1, POLLIN},
                                   {events_.get(), POLLIN},
                                   {wake_.get(), POLLIN},
                                   {upkeep_ ? upkeep_->mount_table() : -1, POLLPRI}}};
    const Duration longest = rests_ ? timeouts::change_events_rest : timeouts::store_check_interval;
    poll(sources.data(), sources.size(), static_cast<int>(longest / 1ms));
    rests_ = sources.front().revents != 0;
    if (sources.back().revents != 0) upkeep_->close_new_mounts();
  }

  bool is_intact() {
    for (const StoredRoot& root : roots_) {
      const Result<> intact = check_intact(root);
      if (intact || intact.error().transient || (empty_ && empty_->has_failed(root))) continue;
      const std::scoped_lock lock(mutex_);
      if (on_damage_) on_damage_(intact.error());
      return false;
    }
    return true;
  }

  const std::vector<StoredRoot> roots_;
  const std::vector<std::string> working_directories_;
  const std::shared_ptr<const EmptyCopies> empty_;
  const std::shared_ptr<ViewUpkeep> upkeep_;
  std::mutex mutex_;  // for `on_damage_`
  Store::OnDamage on_damage_;
  Fd events_{inotify_init1(IN_NONBLOCK | IN_CLOEXEC)};
  Fd wake_{eventfd(0, EFD_CLOEXEC)};
  bool rests_ = false;
  std::atomic<int> thread_id_ = 0;
  std::atomic<bool> is_ending_ = false;
  std::atomic<bool> must_review_ = false;
};

StoreWatch::StoreWatch(std::vector<StoredRoot> roots, std::vector<std::string> working_directories,
                       std::shared_ptr<const EmptyCopies> empty, std::shared_ptr<ViewUpkeep> upkeep,
                       Store::OnDamage on_damage)
    : watcher_(std::make_shared<Watcher>(std::move(roots), std::move(working_directories),
                                         std::move(empty), std::move(upkeep),
                                         std::move(on_damage))),
      thread_(start_thread_without_signals([watcher = watcher_] { watcher->run(); })) {}

StoreWatch::~StoreWatch() {
  if (!thread_.joinable()) return;
  watcher_->end(false);
  thread_.detach();
}

// The thread may hang in the store's disk.
void StoreWatch::stop() {
  const WatchedThread watched(watcher_->thread_id());
  watcher_->end(true);
  thread_.join();
}

}  // namespace ferry::image::local
