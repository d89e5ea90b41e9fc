// Work on a thread that nobody waits for.
#pragma once

#include "base/catching.h"
#include "base/thread_without_signals.h"

namespace ferry {

// It throws nothing, so a destructor may call it. `work` must own all that it uses, and is
// destroyed at once if there is no thread for it.
template <class Work>
Result<> run_detached(Work work) {
  return catching(
      [&] { return start_thread_without_signals(std::move(work)).detach(), Result<>(); });
}

}  // namespace ferry
