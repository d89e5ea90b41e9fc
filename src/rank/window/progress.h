// How windows let the MPI library make progress. Orders and replies are handled in its polls.
#pragma once

#include "base/time.h"

namespace ferry::rank::window {

enum class Poll : bool { may_sleep, never_sleeps };
using Progress = void(Poll poll);

inline Progress* make_progress = nullptr;  // set before the first window is made

template <class Condition>
void progress_until(Condition condition) {
  while (!condition()) make_progress(Poll::may_sleep);
}

inline void progress_for(Duration time) {
  progress_until([until = Clock::now() + time] { return Clock::now() > until; });
}

}  // namespace ferry::rank::window
