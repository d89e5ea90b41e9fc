// The canary shows only a cleaner that goes by age. For one that goes by size or name, a store has
// a decoy of its largest file with each ending: a hole of that size, with a like name and the same
// times. No rank sees a decoy, so if it is gone with its file, the group has not removed that file.
#pragma once

#include <functional>

#include "image/local/record.h"

namespace ferry::image::local {

constexpr std::size_t decoys_max = 16;  // of files that arrive, and as many again for later ones

// For the files that a pass has brought.
Result<> add_decoys(const StoredRoot& root, const std::vector<StateChange>& arrived);

// For the files that the group has made or changed since. The store must be active.
Result<> add_later_decoys(const StoredRoot& root, const std::vector<StateChange>& changed);

// Gives up those of them that are still there, and of whose listed file `is_outlived` says so.
using IsOutlived = std::function<bool(const std::string& path, const FileState& listed)>;
Result<> drop_later_decoys(const StoredRoot& root, const IsOutlived& is_outlived);

// Gives each decoy its file's size and times. It gives one up if only one of the two is gone.
Result<> renew_decoys(const StoredRoot& root);

// The name of a decoy that is gone with its file.
std::optional<std::string> find_taken_decoy(const StoredRoot& root);

}  // namespace ferry::image::local
