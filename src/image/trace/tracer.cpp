#include "image/trace/tracer.h"

#include <sys/wait.h>

#include <utility>

#include "base/hang_watch.h"
#include "base/time.h"
#include "base/timeouts/image.h"

namespace ferry::image {

Tracer::Tracer()
    : thread_([this, watch = HangWatch::current()] {
        const WatchedThread watched(watch);
        pthread_setname_np(pthread_self(), "tracer");
        serve();
      }) {}

Tracer::~Tracer() {
  hand_over([this] { ending_ = true; });
  thread_.join();
}

void Tracer::hand_over(std::function<void()> work) {
  const std::lock_guard lock(mutex_);
  work_ = std::move(work);
  changed_.notify_one();
}

void Tracer::serve() {
  std::unique_lock lock(mutex_);
  while (!ending_) {
    if (changed_.wait_for(lock, timeouts::tracer_reap_interval,
                          [this] { return work_ != nullptr; })) {
      std::exchange(work_, nullptr)();
    } else {
      // The keeper learns that a traced process was killed only once the tracer has seen it.
      while (waitpid(-1, nullptr, __WALL | __WNOTHREAD | WNOHANG) > 0) continue;
    }
  }
}

}  // namespace ferry::image
