// A launcher that is told to stop its job exits within seconds, even if it reaches no node with a
// running rank. It then leaves the order with a process that gives it once it can.
#pragma once

#include "agent/contact.h"

namespace ferry::cli {

void hand_stop_over(const agent::Contact& contact, Incarnation launcher);

// Returns once the job has the order or is over, or a later launcher has taken it over. The
// contact comes on standard input, since the nodes that have had the order remove its file.
Result<> keep_stop(Incarnation launcher);

}  // namespace ferry::cli
