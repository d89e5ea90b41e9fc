// A library that Go has built passes no wrapper, and its process may have ended by the time of a
// move. So it is noted as it is loaded, like a static program: see unwrapped/go_libraries.cpp.
#pragma once

namespace ferry::image {

// No wrapper can run after a dlopen. But Go's runtime starts a thread from its constructor, when
// the loader has listed all the new libraries.
void expect_new_libraries();
void before_new_thread();

}  // namespace ferry::image
