// The steps of an allocation: the groups of processes that the scheduler has started in it.
#pragma once

#include <sys/types.h>

#include <set>

#include "net/key.h"
#include "protocol/job_spec.h"
#include "scheduler/question.h"

namespace ferry::scheduler {

// In a heterogeneous allocation. A step's nodes must all be in one component.
std::optional<std::size_t> component_of(const std::string& node,
                                        const protocol::AgentOptions& agents);

// Runs an agent with these arguments on each of these nodes, and lives as long as those agents.
struct StepCommand {
  std::vector<std::string> arguments;
  net::Key secret;  // by which the agents prove their requests for the job's key
};
StepCommand step_command(std::span<const std::string> names, const protocol::AgentOptions& agents,
                         std::vector<std::string> agent);

// Ends an srun whose agents listen, and lets its step run on. srun would kill the whole step at any
// error on its connection to one node, whatever its options say. It must lead a process group.
void leave_step(pid_t srun);

struct Step {
  std::string name;
  std::set<std::string> nodes;  // where it began, whether or not it still has a process there
  std::string id;
};

struct Steps {
  std::vector<Step> listed;  // without the batch script, and the step that holds logins
  // A node keeps the allocation's steps, and none is listed. The scheduler answers the same when
  // that node is silent.
  bool is_in_doubt = false;

  bool has(std::string_view name) const;
};

// An allocation that has ended has none.
Question<Steps> steps_of(const std::string& allocation);

// The same, but never in doubt: a step on that node of the allocation asks then. Blocks.
Result<Steps> sure_steps_of(const std::string& allocation, const std::string& node);

// The entries of the environment that name the step of that name, which may still be starting.
Result<std::vector<std::string>> await_variables_of_step(const std::string& allocation,
                                                         const std::string& name);

// A node that reboots never reports the end of its part of a step, which then stays listed for as
// long as the allocation lasts.
Result<bool> has_rebooted_node(const protocol::JobSpec& spec);

// After the job: waits for the agents' steps to end, and cancels those that linger. Returns
// whether any did. They are left alone as soon as `must_stay` holds.
Result<bool> await_steps(const protocol::JobSpec& spec, const std::function<bool()>& must_stay);

}  // namespace ferry::scheduler
