// Keeps the timeout of an interrupted system call from starting again.
#pragma once

#include <optional>

#include "image/threads/trampoline.h"

namespace ferry::image {

struct Stop {
  Duration now{};    // on the process's monotonic clock
  Duration slept{};  // a lower bound on the time that the thread has spent in its call
};

// For a call that will be restarted. If it has a relative timeout, returns the time at which that
// ends.
Result<std::optional<Duration>> fix_deadline(const StoppedCall& call, const Stop& stop);

// Whether fix_deadline() might need Stop::slept to know that.
bool has_hidden_deadline(const Registers& registers);

// Call this just before the thread runs again. It gives the call the time that it has left.
Result<> set_time_left(const RemoteMemory& memory, Registers& registers, Duration left);

}  // namespace ferry::image
