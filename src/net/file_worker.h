// A Worker for work that may hang in a file system. Work that is only slow is never given up.
#pragma once

#include <deque>
#include <optional>

#include "base/hang_watch.h"
#include "base/refusal.h"
#include "base/timeouts/file_systems.h"
#include "net/worker.h"

namespace ferry::net {

class FileWorker {
 public:
  explicit FileWorker(Loop& loop, ThreadStart when = ThreadStart::at_once);

  // As Worker::run(), so `work` must own everything that it uses. If work stays blocked in one
  // system call for the time limit, it is abandoned: its `done` gets an error with the path, for
  // which is_hang() is true. So does that of all other work until the call has returned, and such
  // work never starts. Abandoned work goes on when its call returns; see check_not_abandoned().
  template <class Work, class Done>
  void run(Work work, Done done) {
    using Outcome = decltype(work());
    const auto wanted =
        expect([done](const Error& error) { done(Outcome(tl::unexpected(error))); });
    worker_.run(
        [watch = watch_, wanted, work = std::move(work)]() -> Outcome {
          const WatchedThread watched(watch);
          if (!*wanted) return fail("");
          return work();
        },
        [this, wanted, done = std::move(done)](Outcome outcome) {
          if (finish(*wanted)) done(std::move(outcome));
        });
  }

  // For cleaning up: this runs however late, and does not count as abandoned.
  void run(Task work);

  void set_time_limit(Duration limit);  // also for work that has begun
  void abandon();                       // all work that has not ended, even if it gets on

  // If work has been abandoned and has not returned yet, the error that it got.
  const std::optional<Error>& hang() const { return hang_; }

 private:
  using Wanted = std::shared_ptr<std::atomic<bool>>;
  struct Expected {
    Wanted wanted;
    std::function<void(const Error&)> fail;
  };

  Wanted expect(std::function<void(const Error&)> fail);
  bool finish(bool is_wanted);
  void count_work();
  void abandon_if_due();
  void fail_next();

  std::shared_ptr<HangWatch> watch_ = std::make_shared<HangWatch>();
  Duration limit_ = timeouts::file_system_hang;
  std::deque<Expected> expected_;  // the work whose `done` has not been called, in order
  std::size_t unfinished_ = 0;     // also counts abandoned work
  HangWatch::Hang longest_;        // at the last look
  std::optional<Error> hang_;
  Timer look_timer_;
  Timer failure_timer_;
  Worker worker_;
};

inline bool is_hang(const Error& error) {
  return error.kind == ErrorKind::hang;
}

}  // namespace ferry::net
