// A thread for blocking calls, so that the loop never waits. It takes no signals.
#pragma once

#include "base/catching.h"
#include "net/loop.h"

namespace ferry::net {

// Every thread counts against the host's limit on processes, so one that few jobs need starts late.
// Work that must not fail needs its thread at once.
enum class ThreadStart : std::uint8_t { at_once, with_first_work };

class Worker {
 public:
  explicit Worker(Loop& loop, ThreadStart when = ThreadStart::at_once);

  // Does not wait. Queued work still runs, so it must own everything that it uses. No `done` is
  // called afterwards.
  ~Worker();

  // Work runs in order. `work` is destroyed on the worker's thread, and then `done` gets its Result
  // on the loop's thread. If the thread cannot be started, this work does not run, and its `done`
  // gets an error.
  template <class Work, class Done>
  void run(Work work, Done done) {
    const auto result = std::make_shared<decltype(work())>();
    if (const Result<> started = start(); !started) *result = tl::unexpected(started.error());
    enqueue([result, work = std::move(work)] { *result = catching(work); },
            [result, done = std::move(done)] { done(std::move(*result)); });
  }
  void run(Task work) {
    std::ignore = start();
    enqueue(std::move(work), [] {});
  }

  // Blocks until all work so far has run. Its `done` follows only if the loop runs again.
  void wait();

  bool has_thread() const { return has_thread_; }

 private:
  Result<> start();
  void enqueue(Task work, Task done);

  struct State;
  std::shared_ptr<State> state_;
  bool has_thread_ = false;
};

}  // namespace ferry::net
