// One attempt to have a node of a roll take ranks again.
#pragma once

#include "cli/reach.h"
#include "protocol/roll/rollout.h"

namespace ferry::cli {

// Before a turn: only an agent can tell in which boot the command finds its node. Blocks. If this
// fails, the first boot that is seen later does not count as the command's reboot.
Result<> start_missing_agent(const Contact& contact, NodeId node);

// Blocks. The error says what the node is still waiting for. The text says why the node stays
// drained although the roll has finished with it, if it does.
Result<std::string> bring_back(const Contact& contact,
                               const protocol::roll::Rollout::BringBack& order);

}  // namespace ferry::cli
