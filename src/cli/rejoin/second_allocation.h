// A running allocation cannot grow, so a machine enters the job in an allocation of its own. That
// runs `ferry rejoin`, and ends with its agent.
#pragma once

#include <set>

#include "base/result.h"
#include "protocol/job_spec.h"

namespace ferry::cli::slurm {

// At the launch: notes in the spec what a second allocation has to ask for.
void note_terms_of_allocation(protocol::JobSpec& spec);

// What squeue lists of the job.
struct Queue {
  std::set<std::string> first;     // the nodes of the first allocation
  std::set<std::string> names;     // of the user's other jobs, pending or running
  std::optional<Instant> ends_at;  // the time limit of the first allocation, while that lasts
};
std::vector<std::string> queue_arguments();
Queue parse_queue(std::string_view output, const protocol::JobSpec& spec);

// Slurm's name for the allocation that is to fill this node's place.
std::string name_of_request(const protocol::JobSpec& spec, NodeId node);

// Asks for that machine, or without one for any that the job does not have. A machine other than
// the node's own replaces it.
std::vector<std::string> sbatch_arguments(const protocol::JobSpec& spec, NodeId node,
                                          const std::optional<std::string>& machine,
                                          Instant ends_at);

// Submits that, unless Slurm has a request for the node's place already. Blocks.
Result<> request_machine(const protocol::JobSpec& spec, NodeId node, const std::string& machine);
Result<Queue> read_queue(const protocol::JobSpec& spec);

}  // namespace ferry::cli::slurm
