// The last step of a drain. Its nodes may have answered long ago, and a job knows only its own
// name for each machine.
#pragma once

#include "cli/moves/dispatch.h"

namespace ferry::cli {

// Fails the completions of the nodes that have been opened since. Returns why the machines of
// others must stay on. The agents of the `silent` nodes are not called again.
std::map<NodeId, std::string> give_verdicts(const Contact& contact, const move::HoldOrder& hold,
                                            const move::VerdictOrder& order,
                                            std::vector<NodeId> silent, Instant limit,
                                            Completions& completions);

}  // namespace ferry::cli
