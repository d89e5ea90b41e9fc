// System calls that a freeze has cut short. The program must not notice: no EINTR, no short write,
// and no timeout that starts again.
#pragma once

#include <optional>

#include "base/time.h"
#include "image/trace/tracee.h"

namespace ferry::image {

// Changes a stopped thread so that it takes its call up again when let go, on any host. If the call
// has a relative timeout, returns when that ends. `now` is on the process's monotonic clock, and
// the thread has certainly slept for `slept` already.
Result<std::optional<Duration>> suspend_call(const RemoteMemory& memory, Registers& registers,
                                             Duration now, Duration slept);

// Just before the thread is let go: gives that call the time that it has left.
Result<> set_time_left(const RemoteMemory& memory, Registers& registers, Duration left);

// The least that any stopped thread needs, where there is no stub: its call is made again in full.
void hide_interruption(Registers& registers);

}  // namespace ferry::image
