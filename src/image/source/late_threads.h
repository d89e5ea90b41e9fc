// A stop is given up for a thread that waits for a disk. The request to stop cannot be taken back,
// and cuts that thread's call short once the disk has answered.
#pragma once

#include <map>

#include "image/threads/clocks.h"

namespace ferry::image {

// The process of each thread.
using LateThreads = std::map<int, int>;

// On the thread that traces them: lets each go on with its call once it has stopped. Returns when
// none is left.
void release_late_threads(const LateThreads& threads, const ClockOffsets& clocks);

}  // namespace ferry::image
