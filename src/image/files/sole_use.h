// The kernel grants a lease only while nobody else has the file open, and a mapping keeps a file
// open even if none of its pages is present. Each lease here ends with the next call.
#pragma once

#include "base/fd.h"

namespace ferry::image {

enum class Others : bool { writing, in_any_way };

// True only if no open file but this one is of its inode, and open like that. With Others::writing
// it must itself only read. The rank must be stopped if it is a duplicate of one of the rank's.
bool is_open_to_no_other(const Fd& file, Others others);

}  // namespace ferry::image
