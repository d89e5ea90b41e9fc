// Follows a name as a rank's process would, from outside its mounts.
#pragma once

#include <string>

#include "base/fd.h"

namespace ferry::image::keeper {

// `process` is the caller's directory in /proc. A relative name starts in `directory`, or in the
// caller's working directory if that is negative. The flags are those of fstatat. The result has
// only a path. It is empty for a name that leads through /proc/self, as after any error.
Fd open_as(const std::string& process, int directory, const std::string& name, int flags);

}  // namespace ferry::image::keeper
