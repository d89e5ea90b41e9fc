// A drain of a node that was drained before, and whose agent does not answer.
#pragma once

#include "cli/moves/dispatch.h"

namespace ferry::cli {

// A node that was drained may well have lost power already. Any other has not heard the order, and
// `silence` may then get advice.
bool is_drained_already(const Contact& contact, NodeId node, Instant limit, Error& silence);

// Has the job keep the order, for the node's next agent. `completion` is the error of the call, and
// becomes the answer of an agent that can be reached after all.
Result<> hold_absent_node(const Contact& contact, NodeId node, const move::HoldOrder& order,
                          Instant limit, Result<move::Completion>& completion);

}  // namespace ferry::cli
