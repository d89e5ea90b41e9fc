// What the dynamic linker itself needs in order to work under --common-cpu as it does without.
#pragma once

#include "base/bytes.h"

namespace ferry::image {

// Lazy binding saves all the vector registers that the CPU has, in a space that was sized for the
// first CPU. This makes the linker's `code` save only those of the first CPU. False if it cannot.
bool limit_saved_registers(ByteView code);

// Under LD_AUDIT the linker lays out thread-local storage before it loads any library, so the
// libraries must fit into its reserve. Call this for each library that the program starts with. If
// the reserve is too small, it starts the program again with a larger one.
void make_room_for_thread_locals(std::size_t bytes);

}  // namespace ferry::image
