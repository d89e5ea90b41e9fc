// The thread that makes all ptrace requests for a process. The kernel accepts them only from the
// thread that attached. Between pieces of work it serves its CallGate, if it has one.
#pragma once

#include <condition_variable>
#include <functional>
#include <future>
#include <thread>

#include "base/hang_watch.h"

namespace ferry::image {

class Tracer {
 public:
  Tracer();
  ~Tracer();

  // Runs `work` on the tracer's thread, and waits for its result.
  template <class Work>
  auto run(Work work) {
    auto task = std::make_shared<std::packaged_task<decltype(work())()>>(std::move(work));
    auto result = task->get_future();
    hand_over([task, watch = HangWatch::current()] {
      const WatchedThread watched(watch);
      (*task)();
    });
    return result.get();
  }

  // The thread does this last, for as long as it takes. The destructor does not wait for it.
  void leave_to_finish(std::function<void()> work) { *last_work_ = std::move(work); }

 private:
  void hand_over(std::function<void()> work);
  void serve();
  void serve_gate(std::unique_lock<std::mutex>& lock);

  std::mutex mutex_;
  std::condition_variable changed_;
  std::function<void()> work_;
  bool ending_ = false;
  bool serves_gate_ = false;  // and so waits for a report in place of `changed_`
  std::shared_ptr<std::function<void()>> last_work_ = std::make_shared<std::function<void()>>();
  std::future<void> served_;
  std::thread thread_;
};

}  // namespace ferry::image
