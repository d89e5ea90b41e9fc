// sbatch and its like pass a rank's variables on to the job that they submit. With these, that
// job's first process can undo what ferry has set.
#pragma once

#include <array>

namespace ferry::protocol {

// The names of the variables that ferry has added, with colons between them.
constexpr const char* added_names_variable = "FERRY_ADDED_VARIABLES";
// Before a name: the value that ferry has replaced or removed.
constexpr const char* former_value_prefix = "FERRY_FORMER_";
// Those of `batch_job_names` that the rank began with, each as ":NAME=value:".
constexpr const char* batch_job_variable = "FERRY_BATCH_JOB";
inline constexpr std::array batch_job_names{"SLURM_JOB_ID", "SLURM_STEP_ID", "PBS_JOBID",
                                            "LSB_JOBID"};

}  // namespace ferry::protocol
