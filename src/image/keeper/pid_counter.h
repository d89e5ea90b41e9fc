// The counter from which the caller's pid namespace numbers new threads and processes.
#pragma once

#include "base/fd.h"
#include "image/keeper/orders.h"

namespace ferry::image::keeper {

// Since Linux 6.14 each namespace has its own.
Result<std::int32_t> read_pid_max();

// For the preloaded library.
Result<> publish_pid_range(const PidRange& range);

Result<Fd> open_pid_requests();

// Sets the counter to the start of the range if it has reached the reserve.
Result<> keep_pid_counter_in(const PidRange& range);

// Finds out whether the namespace has given out pids that belong to another rank's range.
class OverrunWatch {
 public:
  explicit OverrunWatch(const PidRange& range) : range_(range) {}

  // Call this before the counter is set back.
  bool has_overrun();

  bool has_been_full() const { return has_been_full_; }
  Duration interval() const;

 private:
  PidRange range_;
  bool has_been_full_ = false;    // the counter has been seen in the reserve, or beyond
  std::int32_t threads_max_ = 0;  // seen alive at once, without each process's first
};

Result<> start_pid_counter(const PidRange& range);

Result<PidCounter> access_pid_counter(const AccessPidCounter& request);

}  // namespace ferry::image::keeper
