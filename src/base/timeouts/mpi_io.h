// Waits in MPI-IO.
#pragma once

#include "base/time.h"

namespace ferry::timeouts {

// Between two looks at the lock of a shared file pointer. The first pause is about as long as a
// rank holds the lock. With the longest, 32 waiting ranks hardly disturb the holder.
constexpr Duration file_pointer_pause_min = std::chrono::microseconds(10);
constexpr Duration file_pointer_pause_max = std::chrono::microseconds(640);
// After this a rank queues in the kernel, so that it neither starves nor keeps its core busy.
constexpr Duration file_pointer_polling = std::chrono::milliseconds(20);

}  // namespace ferry::timeouts
