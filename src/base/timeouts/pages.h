// The times on the path of pages at their destination.
#pragma once

#include "base/time.h"

namespace ferry::timeouts {

// In a long copy, a reader that has found too little pauses for this long. Its socket's buffer
// holds what arrives meanwhile at 4 GB/s, and the copy's end is noticed at most this late.
constexpr Duration bulk_read_pause = 500us;

// Small pages take longer than this for 2 MiB, so they are not tried while huge pages take less.
constexpr Duration quick_huge_page = 700us;

}  // namespace ferry::timeouts
