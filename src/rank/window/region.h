// One rank's part of a window: its memory and its locks. The owner and a rank that has borrowed the
// memory act on it through this same code, so a result does not depend on which of them does.
#pragma once

#include <atomic>

#include "rank/window/order.h"

namespace ferry::rank::window {

// Held for one piece at most. It works between processes.
class SpinLock {
 public:
  void lock() {
    if (held_.exchange(true, std::memory_order_acquire)) lock_slowly();
  }
  void unlock() { held_.store(false, std::memory_order_release); }

 private:
  [[gnu::cold, gnu::noinline]] void lock_slowly();
  std::atomic<bool> held_ = false;
};

// MPI_Win_lock.
struct LockState {
  std::uint32_t holders = 0;
  bool is_exclusive = false;
  // The owner has lock orders that wait. Implies holders > 0, so the last holder must unlock by an
  // order, and only the owner may grant a lock.
  bool has_queue = false;

  bool try_lock(bool exclusive);
};

// Used at a window's rank 0 only. Until some rank wants an exclusive lock in the window, an entry
// here stands for all the locks of an MPI_Win_lock_all.
struct WriterRegister {
  std::uint32_t readers_of_all = 0;  // never grows once there are writers
  bool has_writers = false;

  // Whether the reader has joined, or whether the writer may go on.
  Answer apply(Action::Kind kind);
};

// Lies just before the memory of a window that can be lent, and holds no pointer.
struct alignas(128) RegionHeader {
  Bounds bounds;  // constant

  alignas(128) SpinLock mutex;  // for the next two, and for atomic accesses to the memory
  LockState locks;
  WriterRegister writers;
};

// What one order does to a window.
struct Piece {
  Runs runs;
  ByteView operand;        // may be shorter than the runs
  MutableByteView result;  // likewise
};

struct Region {
  RegionHeader* header = nullptr;
  std::uintptr_t base = 0;

  // These stop the job if the access leaves the window.
  void access(const Action& action, const Piece& piece, std::uint32_t origin_rank) const;
  std::uintptr_t origin_of(const Action& action, Runs runs, std::uint32_t origin_rank) const;
};

}  // namespace ferry::rank::window
