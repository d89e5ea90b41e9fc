// A twin: a process that runs a rank's snapshot forward in the memory of the restore target.
//
// It shares that memory and nothing else, so its threads, descriptors and filter end with it. It
// stays traced, and any signal ends it: it never runs a handler or dumps core.
#pragma once

#include <future>
#include <thread>

#include "base/hang_watch.h"
#include "image/replay/messages.h"
#include "image/replay/twin_memory.h"

namespace ferry::image {

class Twin {
 public:
  // `pid` is a fork of the restore target that waits, untraced, with the other end of `fd_socket`
  // as its only descriptor. The snapshot's pages are in place.
  static Result<std::unique_ptr<Twin>> start(int pid, Fd fd_socket, Snapshot snapshot,
                                             std::vector<int> cpus, TwinMemoryLimit limit);
  ~Twin() { std::ignore = stop(); }

  int pid() const { return pid_; }
  bool has_ended() const;

  // Whether it has been blocked in a file system for a while. Time passes only while this is asked.
  bool hangs();

  // Kills it if it runs, and waits until it writes no more memory and has freed its thread ids.
  // Returns how it ended, for a log. An error means that it hangs in a file system, and may yet
  // write memory.
  Result<std::string> stop();

 private:
  Twin(int pid, Fd pidfd) : pid_(pid), pidfd_(std::move(pidfd)) {}

  int pid_;
  Fd pidfd_;
  std::shared_ptr<HangWatch> watch_ = std::make_shared<HangWatch>();  // of the tracing thread
  std::shared_future<std::string> end_;  // ready once that has reaped all the twin's threads
  Instant next_look_;
  std::string blocked_calls_;  // at the last look
  std::string blocked_path_;
  Duration blocked_time_{};
  Result<> ended_;  // after stop()
};

}  // namespace ferry::image
