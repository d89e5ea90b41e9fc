// A hard link that the script makes to an early copy stands for a link to the group's file. No
// round writes over such a copy, so the return has to give the link what the group has written
// since. These calls block.
#pragma once

#include "image/home/plan.h"

namespace ferry::image::home {

// After the plan has been carried out. A link that is behind becomes one to the group's file. If
// that file is gone, the link keeps its version, and the plan gets a clash.
Result<> catch_links_up(const std::string& root, local::MarkId id,
                        const std::vector<local::EarlyCopy>& linked, const Versions& versions,
                        Plan& plan);

}  // namespace ferry::image::home
