#include "image/trace/tracer.h"

#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <utility>

#include "base/time.h"
#include "base/timeouts/image.h"
#include "image/trace/call_gate.h"

namespace ferry::image {
namespace {

// Only a signal ends a wait for a tracee. This one is sent to no other thread.
int waking_signal() {
  static const int number = [] {
    struct sigaction action{};
    action.sa_handler = [](int) {};
    sigaction(SIGRTMAX - 1, &action, nullptr);
    return SIGRTMAX - 1;
  }();
  return number;
}

void mask_waking_signal(int how) {
  sigset_t set{};
  sigaddset(&set, waking_signal());
  pthread_sigmask(how, &set, nullptr);
}

}  // namespace

Tracer::Tracer() {
  std::promise<void> served;
  served_ = served.get_future();
  thread_ = std::thread([this, served = std::move(served), last_work = last_work_]() mutable {
    pthread_setname_np(pthread_self(), "tracer");
    serve();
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
  std::unique_lock lock(mutex_);
  work_ = std::move(work);
  changed_.notify_one();
  // The signal may come just before the wait.
  while (serves_gate_ && work_) {
    pthread_kill(thread_.native_handle(), waking_signal());
    changed_.wait_for(lock, timeouts::tracer_wake_interval);
  }
}

void Tracer::serve_gate(std::unique_lock<std::mutex>& lock) {
  const std::unique_ptr<CallGate>& gate = CallGate::of_this_thread();
  if (!gate) return;
  serves_gate_ = true;
  mask_waking_signal(SIG_UNBLOCK);
  for (bool has_tracees = true; has_tracees && !work_ && gate->has_threads();) {
    lock.unlock();
    gate->repair_calls();
    int status = 0;
    const int thread = waitpid(-1, &status, __WALL | __WNOTHREAD);
    has_tracees = thread > 0 || errno == EINTR;
    gate->take_report(thread, status);
    lock.lock();
  }
  mask_waking_signal(SIG_BLOCK);
  serves_gate_ = false;
  changed_.notify_one();
}

void Tracer::serve() {
  std::unique_lock lock(mutex_);
  // A full node has hundreds of tracers, most of which are idle.
  constexpr int intervals_max = 5;
  for (int intervals = 1; !ending_; intervals = std::min(intervals + 1, intervals_max)) {
    serve_gate(lock);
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
