// Keeps a new job off the nodes whose files an ended job still has in a store elsewhere.
#pragma once

#include "agent/home/record.h"

namespace ferry::cli {

// Whether some agent still serves the job.
bool still_runs(JobId job);

// Whether a holder has said that the job's ranks have ended, and its store is not at home.
bool has_stranded_store(const agent::home::StoreTable& stores);

// Why this host must stay on for a store that one of the user's ended jobs has left. Empty if not.
std::string find_waiting_store();

// An error if a rank of the new job would begin on such a node.
Result<> check_up_to_date(const protocol::JobSpec& spec);

}  // namespace ferry::cli
