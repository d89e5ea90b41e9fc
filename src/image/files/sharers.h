// A file that two processes share on one machine would become two files if it travelled.
#pragma once

#include <vector>

#include "image/files/file.h"

namespace ferry::image {

// An error if a process other than `pid` has one of them open for writing, has noted it, or
// shares its pages while either may write.
Result<> check_unshared(int pid, const std::vector<File>& files);

}  // namespace ferry::image
