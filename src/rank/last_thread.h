// Before glibc 2.34 the C library counts ferry's threads, so it would never end a process whose
// main has called pthread_exit.
#pragma once

#include <atomic>

namespace ferry::rank {

// Of ferry's threads that the C library counts. It is never too high.
inline constinit std::atomic<int> counted_threads = 0;

// Once the calling thread has ended, another calls exit when only ferry's are left.
void exit_after_last_thread();

}  // namespace ferry::rank
