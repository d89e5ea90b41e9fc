#include "image/local/originals_sync.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/catching.h"
#include "base/log.h"
#include "base/thread_without_signals.h"
#include "image/files/sync.h"
#include "image/local/status.h"

namespace ferry::image::local {
namespace {

// All are started first, so that one commit of the file system's journal takes them all. A file may
// have gone since its pass.
Result<> sync_each(std::size_t count, const std::function<Fd(std::size_t)>& open) {
  Result<> outcome;
  for (const bool waits : {false, true}) {
    for (std::size_t index = 0; index < count; ++index) {
      const Fd file = open(index);
      if (file && (waits ? fsync(file.get()) != 0 : !WriteBehind(file.get()).start()))
        outcome = fail_errno("cannot write out a file");
    }
  }
  return outcome;
}

Result<> sync_below(int top, const std::vector<std::string>& paths) {
  const auto open = [&](std::size_t index) {
    return open_below(top, paths[index], O_RDONLY | O_NONBLOCK);
  };
  if (paths.size() <= separate_syncs_max) return sync_each(paths.size(), open);
  for (std::size_t index = 0; index < paths.size(); ++index) {
    if (const Fd file = open(index))
      return syncfs(file.get()) == 0 ? Result<>() : fail_errno("cannot write out a disk");
  }
  return {};
}

void log_if_unsynced(const Result<>& synced) {
  if (!synced) log_info("files: originals that leave are not synced: {}", synced.error().message);
}

OriginalsSync start_in_background(auto work) {
  std::packaged_task<void()> task([work = std::move(work)] { log_if_unsynced(work()); });
  OriginalsSync sync = task.get_future();
  log_if_unsynced(catching([&]() -> Result<> {
    start_thread_without_signals(std::move(task)).detach();
    return {};
  }));
  return sync;
}

Fd duplicate_for_sync(int file) {
  return Fd(fcntl(file, F_DUPFD_CLOEXEC, 0));
}

}  // namespace

OriginalsSync sync_originals(int top, std::vector<std::string> paths_below) {
  if (paths_below.empty()) return {};
  return start_in_background([own = duplicate_for_sync(top), paths = std::move(paths_below)] {
    return sync_below(own.get(), paths);
  });
}

OriginalsSync sync_originals(std::vector<Fd> files) {
  if (files.empty()) return {};
  return start_in_background([files = std::move(files)] {
    return sync_each(files.size(),
                     [&](std::size_t index) { return duplicate_for_sync(files[index].get()); });
  });
}

void SyncPatience::wait_for(const OriginalsSync& sync, const std::stop_token& cut) {
  if (!sync.valid()) return;
  const std::scoped_lock lock(mutex_);
  for (bool has_ended = false; !has_ended && left_ > 0s && !cut.stop_requested();) {
    const Instant began = Clock::now();
    has_ended = sync.wait_for(timeouts::sync_poll_interval) == std::future_status::ready;
    left_ -= Clock::now() - began;
  }
}

void SyncPatience::renew() {
  const std::scoped_lock lock(mutex_);
  if (left_ > 0s) left_ = timeouts::originals_sync;
}

}  // namespace ferry::image::local
