// The process that runs the roll's command for one node; see protocol/roll/turn.h.
#pragma once

#include "cli/roll/job_link.h"

namespace ferry::cli {

// The command gets this process's standard streams.
Result<> take_turn(JobLink& job, protocol::ledger::Term term, NodeId node,
                   const std::string& command);

}  // namespace ferry::cli
