// One attempt to have a node of a roll take ranks again.
#pragma once

#include "cli/reach.h"
#include "protocol/roll/rollout.h"

namespace ferry::cli {

// Blocks. The error says what the node is still waiting for.
Result<> bring_back(const Contact& contact, const protocol::roll::Rollout::BringBack& order);

}  // namespace ferry::cli
