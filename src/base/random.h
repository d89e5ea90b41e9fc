// Random bytes and numbers.
#pragma once

#include "base/bytes.h"

namespace ferry {

// From the kernel, and good enough for keys.
void fill_random(MutableByteView bytes);
std::uint64_t random_number();

}  // namespace ferry
