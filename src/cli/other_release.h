// What a command can learn about a job of another release of ferry, whose agents refuse its calls.
#pragma once

#include "cli/reach.h"

namespace ferry::cli {

bool is_of_other_release(const Contact& job);
bool is_served_by_other_release(const Contact& job, Instant limit = never);

// As `ferry status` of the job's own release says.
bool answers_in_other_release(const Contact& job);
Result<bool> has_ended_in_other_release(const Contact& job);
Result<bool> is_drained_in_other_release(const Contact& job, NodeId node, Instant limit);

}  // namespace ferry::cli
