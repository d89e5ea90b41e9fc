// `ferry srun --in-place-of SRUN`, which the module's srun runs. A step that ferry would not run as
// Slurm does goes to Slurm's own srun; docs/reference/site-files.md has the rules.
#pragma once

#include "base/fd.h"
#include "cli/launch/plan.h"
#include "cli/launch_line/launch_line.h"

namespace ferry::cli {

// Takes that option off the front of the words, if it is there.
void begin_stand_in(LaunchLine& line, Syntax::Words& words);

// Becomes Slurm's srun if ferry could not read the line, or lacks one of its options.
void check_line_of_stand_in(const LaunchLine& line, const Result<>& read);

// Does the same if the planned step is no cause to split the job of `ferry sbatch`.
void leave_unfit_step_to_slurm(const LaunchLine& line, const Result<Plan>& plan);

// Does the same if the planned step is one for Slurm. Otherwise waits, as Slurm's srun would, until
// enough nodes have no other step, and names those in the line.
struct StepTurn {
  Fd claims;                   // the nodes are the step's for as long as this is open
  bool outdates_plan = false;  // it has other nodes, or some may have left during the wait
};
StepTurn take_turn_as_step(LaunchLine& line, const Result<Plan>& plan);

}  // namespace ferry::cli
