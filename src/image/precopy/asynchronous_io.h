// Rules out that the kernel is still filling a stopped process's memory on its behalf.
//
// A system call gives back the pages that it holds before its thread can stop. Asynchronous I/O and
// drivers keep them for longer. Some, such as NFS, keep a plain reference and no pin, and the
// kernel shows such a reference to nobody.
#pragma once

#include "base/result.h"

namespace ferry::image {

// An error names a descriptor or mapping through which I/O may be under way. It asks no file
// system.
Result<> check_no_asynchronous_io(int pid);

}  // namespace ferry::image
