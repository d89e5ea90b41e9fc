// What the kernel saves on a thread's stack before it runs a signal handler. A handler that has
// returned leaves the same frame behind.
#pragma once

#include <functional>

#include "image/trace/remote_memory.h"

namespace ferry::image {

struct SignalFrame {
  Address interrupted_at = 0;
  std::uint64_t blocked_signals = 0;  // before the handler began
};

// `stack` may reach beyond what is mapped.
bool has_signal_frame(const RemoteMemory& memory, Range stack,
                      const std::function<bool(SignalFrame)>& matches);

}  // namespace ferry::image
