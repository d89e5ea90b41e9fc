// A read of /proc/PID/maps waits for the lock on the process's mappings. A process that waits for a
// hung disk may hold that for good.
#pragma once

#include <optional>
#include <string>

namespace ferry::image {

// Nothing if the process is stuck so. Empty if it has gone, or may not be read.
std::optional<std::string> read_maps_unless_stuck(int pid);

}  // namespace ferry::image
