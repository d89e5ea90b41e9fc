// A process that stays on the node can go on storing in a file that it has mapped, and a rank that
// opens the file again after its move would read its own copy.
#pragma once

#include <functional>
#include <string>

#include "base/loss.h"

namespace ferry::image::local {

// Fails if one of the user's processes that belongs to no rank may store in such a file.
// `is_the_jobs` gets the path as that process sees it, and the inode number.
Result<> check_no_outside_mapper(
    const std::function<bool(const std::string& path, std::uint64_t inode)>& is_the_jobs,
    const AcceptedLosses& accepted);

}  // namespace ferry::image::local
