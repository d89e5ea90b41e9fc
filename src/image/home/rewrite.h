// Gives a file another's contents in place, for those who have it open or know it by another name.
#pragma once

#include <string>

#include "base/result.h"

namespace ferry::image::home {

// A staged file that has no other name may give up its room as the target takes it.
enum class Source : bool { must_stay, may_be_consumed };

// Both descriptors have O_PATH. It writes only the blocks that differ, keeps holes, and syncs. If
// there is no room, it fails before the first byte. An error calls the target `name`.
Result<> rewrite_file(int source, int target, Source kind, const std::string& name);

// Likewise for an empty file that `target` has open for reading and writing, but without the sync.
Result<> fill_file(int source, int target, const std::string& name);

}  // namespace ferry::image::home
