// Preloaded into the program. Before Linux 6.19 the kernel does not show which mappings have
// guards.
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "image/guest/state.h"

#pragma GCC visibility push(default)

// Allocators call this, so it must not look up another definition.
int madvise(void* start, size_t bytes, int advice) noexcept {
  constexpr int guard_install = 102;
  if (advice == guard_install && bytes > 0) {
    if (auto* const state = ferry::image::guest_state()) state->usage.has_installed_guards = 1;
  }
  return static_cast<int>(syscall(SYS_madvise, start, bytes, advice));
}

#pragma GCC visibility pop
