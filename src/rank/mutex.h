// The engine's lock. It is taken for every poll and hardly ever contended, so what counts is its
// one atomic exchange; std::mutex has two, and a call for each.
#pragma once

#include <atomic>
#include <cstdint>
#include <mutex>

#include "base/own_locks.h"

// ThreadSanitizer sees this library's calls of the C library, but not its atomics. These tell it of
// the lock. They are null in any other program.
// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" [[gnu::weak, gnu::visibility("default")]] void __tsan_acquire(void* address);
extern "C" [[gnu::weak, gnu::visibility("default")]] void __tsan_release(void* address);
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

namespace ferry::rank {

class Mutex {
 public:
  bool try_lock() {
    own_locks.enter();
    if (held_.exchange(true, std::memory_order_acquire)) [[unlikely]] {
      own_locks.leave();
      return false;
    }
    if (&__tsan_acquire != nullptr) [[unlikely]]
      __tsan_acquire(this);
    return true;
  }

  void lock() {
    while (!try_lock()) [[unlikely]] {
      sleep_while_held();
    }
  }

  void unlock() {
    if (&__tsan_release != nullptr) [[unlikely]]
      __tsan_release(this);
    held_.store(false, std::memory_order_release);
    std::atomic_signal_fence(std::memory_order_seq_cst);
    if (wanted_.load(std::memory_order_relaxed) != 0) [[unlikely]] {
      wake_sleepers();
    }
    own_locks.leave();
  }

 private:
  [[gnu::cold]] void sleep_while_held();
  [[gnu::cold]] void wake_sleepers();

  std::atomic<bool> held_ = false;
  std::atomic<std::uint32_t> wanted_ = 0;  // a futex
};

using Lock = std::unique_lock<Mutex>;

}  // namespace ferry::rank
