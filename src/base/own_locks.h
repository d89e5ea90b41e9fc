// Shows a closed gate whether a thread is within one of the locks of a rank's library. A handler
// that the gate held there would keep the rank from moving, so the gate puts its signal off until
// the thread has left them. See image/trace/call_gate.h.
#pragma once

#include <sys/syscall.h>

#include <atomic>
#include <cstdint>

#include "base/own_call.h"

namespace ferry {

// The gate reads and writes it only while its thread is stopped.
struct OwnLocks {
  std::uint32_t count = 0;       // that the thread has, or is about to take
  std::uint32_t is_awaited = 0;  // the gate wants a system call once the count is zero

  void enter() {
    ++count;
    std::atomic_signal_fence(std::memory_order_seq_cst);
  }

  void leave() {
    std::atomic_signal_fence(std::memory_order_seq_cst);
    const std::uint32_t left = --count;
    std::atomic_signal_fence(std::memory_order_seq_cst);
    if (is_awaited == 0 || left != 0) [[likely]]
      return;
    is_awaited = 0;
    own_call(SYS_getpid);
  }
};

// The library is preloaded, so this has the same distance from each thread's pointer.
[[gnu::tls_model("initial-exec")]] inline constinit thread_local OwnLocks own_locks;

}  // namespace ferry
