// On a read-only disk the kernel answers EROFS before it looks at the user's rights.
#pragma once

#include "image/local/walk.h"

namespace ferry::image::local {

// Whether the user may write it, or could until its disk turned read-only.
bool could_write(const std::string& path, const Status& status);

// For this process's user, of a file that has those properties.
Denial denial_of(const Status& status, const Metadata& metadata);

}  // namespace ferry::image::local
