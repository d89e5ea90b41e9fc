// A run that has moved keeps a role's files in its store until it ends. What a later launch of the
// script can do about that, other than wait. All these calls block.
#pragma once

#include "cli/rejoin/role_files.h"

namespace ferry::cli {

enum class StoreNews : std::uint8_t { none, some, unknown };

// Whether the role's machine would get anything new if the runs that have stores of it ended now.
// It gets nothing from a monitor, once another run has delivered the same files.
StoreNews find_news_of_stores(const ScriptFiles& script, const std::string& role);

// What that asks of the machine, as `ferry keep`. Each store is a directory there.
Result<int> print_news_of_stores(const std::vector<std::string>& stores);

// Slurm's srun and an MPI's mpirun take their tasks along when they are killed. So a run that has
// begun in place of those is stopped, if it has lost its launcher and has files of the role.
Result<> note_run_of_stand_in(const std::string& first, JobId run);
void stop_abandoned_runs(const ScriptFiles& script, const std::string& role);

}  // namespace ferry::cli
