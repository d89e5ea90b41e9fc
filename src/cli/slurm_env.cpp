// ferry slurm-env: prints shell commands that bring Slurm's variables up to date.
#include "cli/launch/shell_words.h"
#include "cli/subcommands.h"
#include "scheduler/allocation.h"

namespace ferry::cli {

Action declare_slurm_env(Syntax&) {
  return []() -> Result<int> {
    if (!scheduler::in_allocation())
      return fail("this is no allocation; run it under sbatch or salloc");
    for (const auto& [name, value] : FERRY_TRY(scheduler::find_current_variables()))
      fmt::print("export {}={}\n", name, quoted_for_shell(value));
    return 0;
  };
}

}  // namespace ferry::cli
