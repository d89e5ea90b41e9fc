// When the scheduler wants to reboot many of a job's nodes, their ranks cannot all leave at once.
// So the nodes take turns, and each that is back makes room for the next.
#pragma once

#include <span>
#include <vector>

#include "protocol/job_spec.h"

namespace ferry::cli {

enum class Standing : std::uint8_t {
  waits,    // has ranks, and awaits its reboot
  leaves,   // has ranks, and is being drained
  stays,    // is of no help, and will not be
  spare,    // can take a node's ranks
  returns,  // is empty, and will be a spare once the scheduler has it in service again
};

// The waiting nodes that are to be drained now.
std::vector<NodeId> choose_reboot_turns(std::span<const Standing> nodes);

}  // namespace ferry::cli
