#include "image/local/originals_sync.h"

#include "base/catching.h"
#include "base/log.h"
#include "base/thread_without_signals.h"
#include "image/files/sync.h"

namespace ferry::image::local {
namespace {

template <class Value>
void log_if_unsynced(const Result<Value>& synced) {
  if (!synced) log_info("files: originals that leave are not synced: {}", synced.error().message);
}

}  // namespace

std::future<void> sync_originals(std::set<std::string> roots) {
  std::packaged_task<void()> task(
      [roots = std::move(roots)] { log_if_unsynced(sync_mount_points(roots)); });
  std::future<void> ended = task.get_future();
  log_if_unsynced(catching([&]() -> Result<> {
    start_thread_without_signals(std::move(task)).detach();
    return {};
  }));
  return ended;
}

}  // namespace ferry::image::local
