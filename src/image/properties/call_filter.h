// What a move does about the filter of keeper/call_filter.h, which it makes anew.
#pragma once

#include "image/properties/limits.h"
#include "image/trace/tracee.h"

namespace ferry::image {

// `limits` are the frozen process's, and tell whether it has the filter. The rebuilt one must have
// all its threads and children, and its NoNewPrivs.
Result<> restore_call_filter(Tracee& restore_target, const Limits& limits);

}  // namespace ferry::image
