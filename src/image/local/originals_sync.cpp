#include "image/local/originals_sync.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/catching.h"
#include "base/log.h"
#include "base/thread_without_signals.h"
#include "base/timeouts/image.h"
#include "image/files/sync.h"
#include "image/local/status.h"

namespace ferry::image::local {
namespace {

// All are started first, so that one commit of the file system's journal takes them all. A file may
// have gone since the pass.
Result<> sync_originals(int top, const std::vector<std::string>& files) {
  const bool are_many = files.size() > separate_syncs_max;
  for (const bool waits : {false, true}) {
    for (const std::string& path : files) {
      const Fd file = open_below(top, path, O_RDONLY | O_NONBLOCK);
      if (!file) continue;
      if (are_many) return syncfs(file.get()) == 0 ? Result<>() : fail_errno("{}", path);
      if (waits ? fsync(file.get()) != 0 : !WriteBehind(file.get()).start())
        return fail_errno("{}", path);
    }
  }
  return {};
}

void log_unsynced(const std::string& root, const Result<>& synced) {
  if (!synced) log_info("files: {} is not written out: {}", root, synced.error().message);
}

}  // namespace

void OriginalsSync::start(int top, const std::string& root, std::vector<std::string> files) {
  if (files.empty()) return;
  std::packaged_task<void()> task(
      [own = Fd(fcntl(top, F_DUPFD_CLOEXEC, 0)), root, files = std::move(files)] {
        log_unsynced(root, sync_originals(own.get(), files));
      });
  running_.push_back(task.get_future());
  log_unsynced(root, catching([&]() -> Result<> {
                 start_thread_without_signals(std::move(task)).detach();
                 return {};
               }));
}

void OriginalsSync::wait(const std::stop_token& cut) {
  const auto has_ended = [](const std::future<void>& sync) {
    return sync.wait_for(0s) == std::future_status::ready;
  };
  const Instant due = Clock::now() + timeouts::originals_sync;
  for (std::erase_if(running_, has_ended); !running_.empty(); std::erase_if(running_, has_ended)) {
    has_waited_in_vain_ |= Clock::now() >= due;
    if (has_waited_in_vain_ || cut.stop_requested()) return;
    running_.front().wait_for(timeouts::sync_poll_interval);
  }
}

}  // namespace ferry::image::local
