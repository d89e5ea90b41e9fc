// A file beside the copy that is as old as the oldest file in it. The ranks cannot reach it, so if
// it is gone, a cleaner has been in the store, and may have taken files that they need.
#pragma once

#include "image/local/walk.h"

namespace ferry::image::local {

struct OldestTimes {
  Duration accessed{};
  Duration modified{};
};

// Now, if the tree has no file.
OldestTimes oldest_times_in(const Tree& tree);

// The canary must exist.
Result<> age_canary(const std::string& store_directory, OldestTimes times);

// As the job replaces its old files, the canary must not grow older than all of them.
Result<> renew_canary(const StoredRoot& root);

}  // namespace ferry::image::local
