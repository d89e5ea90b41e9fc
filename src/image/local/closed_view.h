// An ordinary user's moved ranks can write on this host's own disks only in their store. What they
// wrote elsewhere would stay behind, and nothing could tell it from other programs' files. Root's
// view stays open, since its watch does tell; see outside_roots.h.
#pragma once

#include "image/local/view.h"

namespace ferry::image::local {

// Before the store is mounted in the namespace of that process. It closes only the disks that the
// source does not share.
Result<> close_view(int pid, const ViewPlan& plan, const Scope& scope);

}  // namespace ferry::image::local
