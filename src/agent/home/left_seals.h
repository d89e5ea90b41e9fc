// The seals that a launch finds on a first node, of jobs that its $FERRY_HOME does not have on
// record. All these calls block.
#pragma once

#include "image/local/seal.h"
#include "protocol/job_spec.h"

namespace ferry::agent::home {

// Shows the agents of other jobs that the job of this seal still has the node.
Fd mark_seals_as_live(image::local::MarkId id);
std::vector<image::local::MarkId> seals_of_living_agents();

// For the launcher.
std::uint64_t id_of_records();
protocol::KnownRecords read_known_records();

// Removes those whose record that directory has closed. An error if another's job has worked in
// this job's directories, since its files have not come back.
Result<> check_left_seals(const protocol::JobSpec& spec, NodeId self);

// Where a node whose disks take no seal notes that it may soon lose them.
std::vector<std::string> places_of_spare_seal();
image::local::MarkId spare_seal_id(image::local::MarkId seal);

}  // namespace ferry::agent::home
