// A signal handler that has interrupted one kernel's vDSO cannot return on another kernel.
#pragma once

#include "image/memory/ranges.h"
#include "image/threads/thread.h"

namespace ferry::image {

// Searches each thread's whole stack, which ends with its range in `mapped`. The error is
// transient.
Result<> check_no_handler_returns_to(const Ranges& lost_code, const RemoteMemory& memory,
                                     const std::vector<Range>& mapped,
                                     const std::vector<Thread>& threads,
                                     const SignalActions& actions);

}  // namespace ferry::image
