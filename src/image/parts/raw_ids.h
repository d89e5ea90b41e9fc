// The preloaded library keeps the device and inode numbers of files that travel. A static program
// gets the kernel's, and may have any file's in its memory, as du and tar have for hard links.
#pragma once

#include <string_view>

#include "base/loss.h"

namespace ferry::image {

// For a rank that runs `program` while its local files travel. The error is transient.
Result<> refuse_other_ids(std::string_view program, const AcceptedLosses& accepted);

// The same for a status or a dry run. This reads no file, so it misses Go's dynamic programs.
Result<> forecast_raw_ids(int keeper_pid, const AcceptedLosses& accepted);

}  // namespace ferry::image
