// Root may write anywhere, and so do the node's daemons. fanotify tells the two apart: it names a
// process, even one that has ended, by its pid in the reader's namespace. So the watch is the init
// of a pid namespace that holds the keepers that it watches, and reads 0 for everybody else.
#pragma once

#include <string>
#include <vector>

#include "base/result.h"

namespace ferry::image::keeper {

// The whole work of a ferry-keeper that gets `watch_argument`. See local/change_records.h.
Result<> watch_changes(const std::vector<std::string>& mount_points);

}  // namespace ferry::image::keeper
