// Keeps a new job off the nodes whose files an ended job still has in a store elsewhere.
#pragma once

#include <functional>

#include "agent/home/record.h"

namespace ferry::cli {

enum class JobState : std::uint8_t {
  running,
  in_doubt,  // some agent still waits for ranks, which may be dead
  ending,    // its ranks have ended, and some agent still serves it, as until `ferry attach`
  over,
};
JobState state_of_job(JobId job, const agent::home::StoreTable& stores = {});
std::string describe_doubt(const agent::home::Record& record);

// Whether a holder has said that the job's ranks have ended, and its store is not at home.
bool has_stranded_store(const agent::home::StoreTable& stores);

// Why this host must stay on for a store that one of the user's ended jobs has left. Empty if not.
std::string find_waiting_store();

// The same for a node of the job `own`. A settled store does not count, since its files have their
// names on that node, where `own` may have taken them over.
using IsHolder = std::function<bool(const protocol::NodeSpec&)>;
std::string find_waiting_store(JobId own, const IsHolder& is_holder);

// An error if a rank of the new job would begin on such a node, or in its place.
Result<> check_up_to_date(const protocol::JobSpec& spec);

}  // namespace ferry::cli
