// Resumes system calls that a freeze has interrupted. The program must not notice: no EINTR, no
// short write, and no timeout that starts again.
#pragma once

#include <optional>

#include "base/time.h"
#include "image/trace/tracee.h"

namespace ferry::image {

struct Stop {
  int pidfd = -1;
  Duration now{};    // on the process's monotonic clock
  Duration slept{};  // a lower bound on the time that the thread has spent in its call
};

// Changes a stopped thread so that it resumes its call when it runs again, on any host. If the call
// has a relative timeout, returns the time at which that ends.
Result<std::optional<Duration>> suspend_call(const RemoteMemory& memory, Registers& registers,
                                             const Stop& stop);

// Whether suspend_call() might need Stop::slept to know that.
bool has_hidden_deadline(const Registers& registers);

// Call this just before the thread runs again. It gives the call the time that it has left.
Result<> set_time_left(const RemoteMemory& memory, Registers& registers, Duration left);

// The minimum that every stopped thread needs if there is no stub: its call is restarted in full.
void hide_interruption(Registers& registers);

}  // namespace ferry::image
