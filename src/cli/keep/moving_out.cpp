#include "cli/keep/moving_out.h"

#include <unistd.h>

#include "cli/script/script_processes.h"
#include "cli/watch/other_steps.h"
#include "scheduler/allocation.h"

namespace ferry::cli {

bool may_move_out(const protocol::JobSpec& spec, const std::string& node) {
  const std::optional<int> script = scheduler::pid_of_script();
  if (!script || !waits_only_for(*script, getppid())) return false;
  const auto in_use = find_nodes_in_use(spec.agents.allocation, {node}, spec.agents.step_name);
  return in_use && in_use->empty();
}

}  // namespace ferry::cli
