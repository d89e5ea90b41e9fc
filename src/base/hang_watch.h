// Finds work that hangs in a file system, and tells it from work that is only slow.
//
// Work hangs while one of its threads stays blocked in the same system call. The watch sees that
// from outside, with the call's path, so ordinary code has nothing to report. net::FileWorker runs
// work under a watch. On a thread without one, all that follows the class does nothing.
#pragma once

#include <atomic>
#include <functional>
#include <list>
#include <memory>
#include <mutex>
#include <string>

#include "base/result.h"

namespace ferry {

class HangWatch {
 public:
  static std::shared_ptr<HangWatch> current();  // the calling thread's, if it has one

  // The call that has lasted longest. Time is counted in looks, so a pause of the agent is none.
  struct Hang {
    int looks = 0;
    std::string path;  // empty if it is not known
  };
  Hang look();

  std::atomic<bool> abandoned = false;

 private:
  friend class WatchedThread;
  friend class WorkingAt;

  struct Place {
    std::string path;
    std::function<std::uint64_t()> progress;
  };
  struct Thread {
    std::atomic<int> id = 0;
    Place place;
    std::string fingerprint;  // of its call at the last look
    int looks = 0;            // in a row that have found the same fingerprint
  };

  std::mutex mutex_;
  std::list<Thread> threads_;
};

// Puts a thread under a watch, for as long as this exists.
class WatchedThread {
 public:
  // The calling thread. Work that starts a thread must hand it HangWatch::current() for this.
  explicit WatchedThread(std::shared_ptr<HangWatch> watch);
  // A thread of another process, for which the calling thread waits.
  explicit WatchedThread(int thread);
  WatchedThread(const WatchedThread&) = delete;
  ~WatchedThread();

  // For the child of a vfork(), whose id its parent learns only when the wait is over.
  void watch_caller_instead() const;

 private:
  friend class HangWatch;
  friend class WorkingAt;

  void add(int thread);

  std::shared_ptr<HangWatch> watch_;
  WatchedThread* outer_;
  std::list<HangWatch::Thread>::iterator entry_;
};

// While this exists, `path` is blamed for a call that does not show its own, such as close().
//
// A single call that may rightly sleep for many seconds without waking, such as syncfs(), also
// needs `progress`: a number that changes while the call gets on. The event loop calls that, so it
// may read only memory, /proc and /sys.
class WorkingAt {
 public:
  explicit WorkingAt(std::string path, std::function<std::uint64_t()> progress = {});
  WorkingAt(const WorkingAt&) = delete;
  ~WorkingAt() { swap_places(); }

 private:
  void swap_places();

  HangWatch::Place other_;
};

// An error if nobody waits for this work any more. Its call may have returned minutes late, so work
// asks before it changes a name or a process, and in each round of a long loop.
Result<> check_not_abandoned();

}  // namespace ferry
