#include "agent/unless_blocked.h"

#include <future>

#include "base/catching.h"
#include "base/detached.h"
#include "base/hang_watch.h"
#include "base/timeouts/file_systems.h"

namespace ferry::agent {
namespace {

// So that threads do not pile up while a rank hangs for days.
constexpr int blocked_looks_max = 64;

std::atomic<int> unfinished_looks = 0;

}  // namespace

bool run_unless_blocked(std::function<void()> work) {
  if (unfinished_looks >= blocked_looks_max) return false;
  // When one rank hangs, its neighbours probably do.
  const Duration limit =
      unfinished_looks > 0 ? timeouts::blocked_look_interval : timeouts::blocked_look;
  const auto watch = std::make_shared<HangWatch>();
  std::packaged_task task([watch, work = std::move(work)] {
    const WatchedThread watched(watch);
    ++unfinished_looks;
    std::ignore = catching([&] { return work(), Result<>(); });
    --unfinished_looks;
  });
  const std::future<void> end = task.get_future();
  if (!run_detached(std::move(task))) return false;
  while (end.wait_for(timeouts::blocked_look_interval) != std::future_status::ready) {
    if (watch->look().looks * timeouts::blocked_look_interval >= limit) return false;
  }
  return true;
}

}  // namespace ferry::agent
