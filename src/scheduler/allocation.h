// The allocation that this process runs in, under a scheduler that also starts the job's agents.
// granted_nodes.h is about the other schedulers.
#pragma once

#include <map>
#include <set>

#include "base/result.h"
#include "protocol/job_spec.h"

namespace ferry::scheduler {

bool in_allocation();
std::string own_allocation();  // this and the next are empty outside one
std::string own_node_name();
bool has_task_count();  // whether the user has asked for a number of tasks
bool in_step();         // and not in the batch script itself
int restart_count();    // how often the job has been requeued

// For the program that srun runs before a step's tasks.
constexpr const char* step_prolog_variable = "SLURM_PROLOG";
struct StepShape {
  std::set<std::string> nodes;
  std::uint32_t tasks = 0;
};
StepShape shape_of_new_step();

struct AllocatedNode {
  std::string name;
  std::optional<std::uint32_t> slots;  // one for each task that its CPUs can hold
  std::optional<std::uint32_t> tasks;  // those that the scheduler has given it
};
// Those that have left the allocation are among them, where they were.
Result<std::vector<AllocatedNode>> own_nodes(std::optional<std::uint32_t> step_cpus_per_task);

// How many tasks srun starts on each node at most, if the job limits those on a core. Blocks.
std::map<std::string, std::uint32_t> find_tasks_that_cores_hold();

// Empty unless the allocation is heterogeneous. All else here is about its first component.
using Component = std::vector<AllocatedNode>;
Result<std::vector<Component>> own_components();

Result<std::string> describe_own_allocation();                    // in the scheduler's words
std::vector<std::string> options_of_terms(std::string_view job);  // for a request, by such words
std::set<std::string> named_nodes_of_terms();  // those that the job has asked for by name
std::set<std::string> nodes_of_terms();        // all that a split script knows, by terms_variable

// At the launch: notes in the spec what a second allocation has to ask for.
void note_terms_of_allocation(protocol::JobSpec& spec);

// The variables that describe the allocation and are outdated, because nodes have left it.
Result<std::map<std::string, std::string>> find_current_variables();

// The nodes that the allocation has had, and that its variables no longer list.
std::vector<std::string> gone_nodes();

}  // namespace ferry::scheduler
