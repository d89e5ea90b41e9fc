// What each rank runs, in which directory and with which variables.
#pragma once

#include "cli/launch/mapping.h"

namespace ferry::cli {

// Fills in the parts, without their binding, and the programs of a spec that has its ranks.
Result<> describe_programs(const RunOptions& options, const Mapping& mapping,
                           protocol::JobSpec& spec);

// Keeps one of each set of equal parts, so their numbers no longer match those of the options.
// Fails if the spec is still too large to send.
Result<> share_equal_parts(protocol::JobSpec& spec);

}  // namespace ferry::cli
