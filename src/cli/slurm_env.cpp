// ferry slurm-env: prints shell commands that bring Slurm's variables up to date.
#include "base/log.h"
#include "cli/launch/places.h"
#include "cli/launch/shell_words.h"
#include "cli/subcommands.h"
#include "scheduler/allocation.h"

namespace ferry::cli {
namespace {

// No variable gives srun an order of nodes without also fixing each task's node.
void warn_of_order() {
  const Places places = read_places(scheduler::own_allocation());
  const NodeNames gone = gone_node_names();
  for (const std::string& node : gone) {
    const std::string heir = places.last_heir_of(node, gone);
    if (gone.contains(heir) || !places.first_nodes.contains(node)) continue;
    say("{} has the place and the local files of {}, but srun numbers its tasks in Slurm's order "
        "of nodes; start tasks that go by their number with `ferry srun`",
        heir, node);
  }
}

}  // namespace

Action declare_slurm_env(Syntax&) {
  return []() -> Result<int> {
    if (!scheduler::in_allocation())
      return fail("this is no allocation; run it under sbatch or salloc");
    for (const auto& [name, value] : FERRY_TRY(scheduler::find_current_variables())) {
      fmt::print("export {}={}\n", name, quoted_for_shell(value));
      setenv(name.c_str(), value.c_str(), 1);
    }
    warn_of_order();
    return 0;
  };
}

}  // namespace ferry::cli
