// The signals that a closed gate has taken from threads which were within a lock of the library;
// see base/own_locks.h. Each goes back to the thread that had it, in order and one at a time, so
// that the kernel neither merges two nor chooses another thread.
#pragma once

#include <csignal>
#include <deque>
#include <functional>
#include <map>

#include "image/trace/remote_memory.h"

namespace ferry::image {

// Every call is for a thread that is stopped.
class PutOffSignals {
 public:
  // The distance of a process's OwnLocks from the thread pointer. None without the library.
  using FindLocks = std::function<std::optional<std::int64_t>(int thread)>;

  explicit PutOffSignals(FindLocks find_locks) : find_locks_(std::move(find_locks)) {}

  // Whether the thread is within a lock, or has just left one, and a signal would overtake those
  // that were put off. This reads nothing of /proc, since it is asked for each signal.
  bool must_wait(int process, int thread);

  // At the stop for a signal that has a handler, and must wait. False if it cannot be put off.
  bool take(int process, int thread);
  // At the stop for any signal. True if it is one that was put off, which the thread must take now.
  bool has_come_back(int thread);

  bool has(int thread) const { return queues_.contains(thread); }
  void send_if_unlocked(int thread);
  void send_all(int thread);  // before the gate lets go of it
  void forget(int thread) { queues_.erase(thread); }

 private:
  struct Queue {
    int process = 0;
    Address locks = 0;
    std::deque<siginfo_t> signals;  // never empty
    bool has_sent_first = false;
  };

  std::optional<Address> locks_of(int process, int thread);
  static void send_first(int thread, Queue& queue);

  FindLocks find_locks_;
  std::map<int, std::int64_t> distances_;  // by process; the gate lets none execute a program
  std::map<int, Queue> queues_;            // by thread
};

}  // namespace ferry::image
