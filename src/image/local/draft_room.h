// A program replaces its restart file by a draft and a rename, and so needs the room twice. Other
// ranks' files at the destination may have taken that room.
#pragma once

#include "image/local/plan.h"
#include "image/local/walk.h"

namespace ferry::image::local {

// The size of the largest file that was written and closed during the job, among those that the
// source has room to replace. `tree` is a walk of `top`.
std::uint64_t find_draft_bytes(int top, const Tree& tree, const RootPlan& root);

// Before the store is made in `site`. `copy_bytes` is what all copies will take on that disk.
Result<> check_room_for_draft(const RootPlan& root, const std::string& site,
                              std::uint64_t copy_bytes, const AcceptedLosses& accepted);

}  // namespace ferry::image::local
