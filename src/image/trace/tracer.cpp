#include "image/trace/tracer.h"

#include <sys/wait.h>

#include <algorithm>
#include <utility>

#include "base/hang_watch.h"
#include "base/time.h"
#include "base/timeouts/image.h"

namespace ferry::image {

Tracer::Tracer() {
  std::promise<void> served;
  served_ = served.get_future();
  thread_ = std::thread([this, watch = HangWatch::current(), served = std::move(served),
                         last_work = last_work_]() mutable {
    pthread_setname_np(pthread_self(), "tracer");
    {
      const WatchedThread watched(watch);
      serve();
    }
    served.set_value();
    if (*last_work) (*last_work)();
  });
}

Tracer::~Tracer() {
  hand_over([this] { ending_ = true; });
  served_.wait();
  *last_work_ ? thread_.detach() : thread_.join();
}

void Tracer::hand_over(std::function<void()> work) {
  const std::lock_guard lock(mutex_);
  work_ = std::move(work);
  changed_.notify_one();
}

void Tracer::serve() {
  std::unique_lock lock(mutex_);
  // A full node has hundreds of tracers, most of which are idle.
  constexpr int intervals_max = 5;
  for (int intervals = 1; !ending_; intervals = std::min(intervals + 1, intervals_max)) {
    if (changed_.wait_for(lock, intervals * timeouts::tracer_reap_interval,
                          [this] { return work_ != nullptr; })) {
      std::exchange(work_, nullptr)();
      intervals = 0;
    } else {
      // The keeper learns that a traced process was killed only once the tracer has seen it.
      while (waitpid(-1, nullptr, __WALL | __WNOTHREAD | WNOHANG) > 0) continue;
    }
  }
}

}  // namespace ferry::image
