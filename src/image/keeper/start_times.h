// The start times of a rank's processes. The kernel shows them by the reader's clocks, so only a
// process in the rank's namespaces sees the rank's numbers.
#pragma once

#include "image/keeper/orders.h"

namespace ferry::image::keeper {

// Empty if it cannot be read.
std::string read_stat(int pid);

Result<std::vector<StartTime>> access_start_times(const AccessStartTimes& request);

// The text of a /proc/PID/stat, as the rank with that root directory is shown it.
std::string translated_stat(std::string text, std::string_view root = "");

}  // namespace ferry::image::keeper
