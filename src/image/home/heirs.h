// An heir is a node on which later jobs begin in the place of a gone or replaced first node. They
// must find there what they would have found on that node.
#pragma once

#include "image/home/plan.h"

namespace ferry::image::home {

// Finds the job's directories in the root, by the paths that the ranks use on this node.
void follow_ranks_paths(const local::Record& record, const std::vector<std::string>& directories,
                        Circumstances& circumstances);

}  // namespace ferry::image::home
