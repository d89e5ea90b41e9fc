// Slurm's own srun and sbcast reach only the script's allocation. They keep a job whole that has
// not been split. In one that has, they do what they do under sbatch, or the job is cancelled.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/result.h"

namespace ferry::cli {

// For the hook that Slurm's srun runs once it has made a step for this program, before any task.
Result<int> judge_slurms_step(const std::string& program);

// The first word is Slurm's own sbcast. Returns only if it fails.
Result<> stand_in_for_sbcast(const std::vector<std::string>& words);

// In a script of `ferry sbatch`, becomes the launcher that the stand-in for mpirun hides, with a
// line that ferry cannot read. Returns if that is not possible.
void leave_line_to_mpis_launcher(std::span<const std::string> words, const std::string& reason);

// An MPI's own launcher starts its daemons with srun.
bool is_mpis_daemon(const std::string& program);

// Whether every node that the script knows is in its own allocation. Waits for Slurm's answer.
bool are_all_nodes_in_first();

}  // namespace ferry::cli
