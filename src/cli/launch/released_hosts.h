// A script's next job with the same hosts must not start on one that has gone to --release-command.
// That host may be somebody else's, and its successor has the local files.
#pragma once

#include "cli/launch/nodes.h"
#include "protocol/home/store_table.h"

namespace ferry::cli {

void note_released_hosts(const protocol::JobSpec& spec,
                         const protocol::home::StoreEntries& stores);  // at the job's end

// By each host of the launch that was replaced or released: the one that has got all its files.
Heirs find_successors(const protocol::JobSpec& spec, const protocol::home::StoreEntries& stores);

// Puts each successor in its host's place. An error if a host has none.
Result<> follow_released_hosts(Nodes& nodes);

}  // namespace ferry::cli
