// Two jobs that leave one node carry each other's files. If that node is gone, both give the files
// their names elsewhere, and the later one must not bring back what the earlier one has removed.
#pragma once

#include "image/home/plan.h"

namespace ferry::image::home {

// Tells the other jobs' stores beside `stored` what this job has removed or replaced. When it
// returns, each of them has either given its files their names, or will see this.
Result<> tell_neighbours(const local::StoredRoot& stored, const Versions& versions);

}  // namespace ferry::image::home
