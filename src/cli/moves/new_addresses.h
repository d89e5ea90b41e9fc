// A node may have returned with a new address. A command that has no name server learns that from
// the job's agents, which looked it up at the time.
#pragma once

#include "cli/reach.h"

namespace ferry::cli {

// Runs the loop. An address changes only if the node's agent answers at the new one.
Contact with_new_addresses(net::Loop& loop, Contact contact, const std::vector<NodeId>& nodes);

}  // namespace ferry::cli
