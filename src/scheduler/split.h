// What the scheduler says of a job whose nodes are to get allocations of their own. All of it
// blocks.
#pragma once

#include <set>

#include "scheduler/queue.h"

namespace ferry::scheduler {

struct JobFacts {
  std::set<std::string> nodes;
  bool is_of_array = false;
  bool is_heterogeneous = false;
  bool is_preempted = false;
  bool can_be_requeued = false;
  bool is_exclusive = false;
  bool has_unequal_nodes = false;  // in their GPUs and other generic resources
  std::string error_file;          // the script's
  std::string terms;               // for terms_variable
};
Result<JobFacts> facts_of_job(const std::string& allocation);
JobFacts parse_job_facts(std::string_view description);

// Whether Slurm would have requeued the first allocation, had it had that member's node: the node
// has failed, and the job may be requeued.
Result<bool> is_requeue_due(const std::string& first, const std::string& member);

struct SiteFacts {
  bool hides_jobs = false;  // of other users
  bool has_prolog = false;
  bool has_epilog = false;
  bool has_private_directories = false;  // that go with the job, such as a /tmp of its own
  bool suspends_jobs = false;            // to preempt them, or in turns
  bool limits_jobs = false;              // by the user, the account or the quality of service
  std::string step_prolog;               // the program that srun runs before each step
};
Result<SiteFacts> facts_of_site();
SiteFacts parse_site_facts(std::string_view settings);

// What the accounts allow jobs on these terms. Empty if they set no limit.
struct Limits {
  std::optional<std::uint32_t> more_jobs;         // that may run beside those that do
  std::optional<std::uint32_t> more_submissions;  // beside the jobs that run or wait
  std::optional<Duration> longest_job;
};
Result<Limits> limits_for(std::span<const std::string> options);
Limits parse_limits(std::string_view accounts);

Result<std::string> script_of(const std::string& allocation);

}  // namespace ferry::scheduler
