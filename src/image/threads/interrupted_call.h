// Resumes system calls that a freeze has interrupted. The program must not notice: no EINTR, no
// short write, no signal that the call had blocked, and no timeout that starts again.
#pragma once

#include "image/threads/call_timeout.h"

namespace ferry::image {

enum class CallState {
  outside,      // in the program's code, or about to enter a signal's handler
  rewound,      // the kernel has set it up to make its call again, and it has not run since
  interrupted,  // its call has done nothing
  returning,    // its call has a result, which may be that of a part
};

CallState call_state(const RemoteMemory& memory, const Registers& registers);

// Changes a stopped thread so that it resumes its call when it runs again, on any host. No thread
// that ferry has stopped may run without this. Returns what fix_deadline() does.
Result<std::optional<Duration>> suspend_call(const StoppedCall& call, int thread,
                                             std::uint64_t& blocked_signals, const Stop& stop);

}  // namespace ferry::image
