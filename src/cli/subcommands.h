// Each is defined in the file of its name, and listed in main.cpp.
#pragma once

#include "cli/command_line.h"

namespace ferry::cli {

Action declare_run(Syntax& syntax);
Action declare_srun(Syntax& syntax);  // in run.cpp
Action declare_sbatch(Syntax& syntax);
Action declare_keep(Syntax& syntax);
Action declare_drain(Syntax& syntax);
Action declare_undrain(Syntax& syntax);
Action declare_rejoin(Syntax& syntax);
Action declare_replace(Syntax& syntax);
Action declare_roll(Syntax& syntax);
Action declare_move(Syntax& syntax);
Action declare_cancel(Syntax& syntax);
Action declare_set(Syntax& syntax);
Action declare_stop(Syntax& syntax);
Action declare_attach(Syntax& syntax);
Action declare_recover(Syntax& syntax);
Action declare_status(Syntax& syntax);
Action declare_history(Syntax& syntax);
Action declare_trace(Syntax& syntax);
Action declare_metrics(Syntax& syntax);
Action declare_check(Syntax& syntax);
Action declare_agent(Syntax& syntax);
Action declare_slurm_env(Syntax& syntax);
Action declare_watch(Syntax& syntax);

}  // namespace ferry::cli
