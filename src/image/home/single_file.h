// Brings a root that is one file up to date. The user may make no name beside it, so it is written
// in place. Wherever two versions must stay, the group's stays in its store.
#pragma once

#include "image/home/update.h"

namespace ferry::image::home {

// As merge_into(). In Plan::unsaved the file is called ".".
Result<Plan> merge_single_file(const std::string& path, const Versions& versions,
                               const Circumstances& circumstances, const Supply& supply);

}  // namespace ferry::image::home
