// What the wrappers of stat do to the kernel's answer, for the calls that go through syscall().
#pragma once

#include <sys/stat.h>

#include "image/guest/state.h"

namespace ferry::image {

// These put in the group, times and numbers that the rank knows. The call must be made again if the
// process has moved since before it.
void show_as_known(const Location& location, struct stat& status);
void show_as_known(const Location& location, struct statx& status);

// The buffer that a wrapper of this thread is having filled. The next definition of stat may be
// another preloaded library's that calls syscall(), and the answer must be translated only once.
[[gnu::tls_model("initial-exec")]] inline constinit thread_local const void* status_of_wrapper =
    nullptr;

}  // namespace ferry::image
