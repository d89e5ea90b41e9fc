// Decides whether the directory at a root's path may get the group's files. All these calls block.
#pragma once

#include "image/home/plan.h"

namespace ferry::image::home {

// Makes a root that is missing, with the rights that it had. An error if another user can have put
// the directory there, and it would give the files to other people than the true one.
Result<RealFiles> open_real_root(const std::string& root, const Versions& versions,
                                 const Circumstances& given);

}  // namespace ferry::image::home
