// System calls that a freeze has cut short. The program must not notice: no EINTR, no short write,
// and no timeout that starts again.
#pragma once

#include <optional>

#include "base/time.h"
#include "image/trace/tracee.h"

namespace ferry::image {

struct Stop {
  int pidfd = -1;
  Duration now{};    // on the process's monotonic clock
  Duration slept{};  // the least that the thread has spent in its call
};

// Changes a stopped thread so that it takes its call up again when let go, on any host. If the call
// has a relative timeout, returns when that ends.
Result<std::optional<Duration>> suspend_call(const RemoteMemory& memory, Registers& registers,
                                             const Stop& stop);

// Whether suspend_call() would need Stop::slept to know that.
bool has_hidden_deadline(const Registers& registers);

// Just before the thread is let go: gives that call the time that it has left.
Result<> set_time_left(const RemoteMemory& memory, Registers& registers, Duration left);

// The least that any stopped thread needs, where there is no stub: its call is made again in full.
void hide_interruption(Registers& registers);

}  // namespace ferry::image
