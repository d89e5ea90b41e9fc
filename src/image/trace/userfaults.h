// A userfaultfd for the memory of a stopped process.
#pragma once

#include "image/trace/tracee.h"

namespace ferry::image {

// A filter that does not know a call of ferry's may answer it by killing the process.
Result<> check_no_seccomp_filter(Tracee& stopped);

// Any user may have one, since it leaves the kernel's own faults alone.
Result<Fd> make_userfaults(Tracee& stopped, int pidfd, std::uint64_t features);

}  // namespace ferry::image
