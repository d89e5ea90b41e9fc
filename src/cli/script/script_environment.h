// The variables by which a script of `ferry sbatch` reaches ferry. A job that it submits inherits
// them, and is then such a script too.
#pragma once

#include <set>
#include <string>

namespace ferry::cli {

// In this process. `signal` is the value of the job's --signal, unless its script has that.
void set_variables_of_script(const std::string& signal);

bool is_script_of_ferry_sbatch();
std::string signal_of_submission();

// From this process, and so from the agents, ranks and real programs that it starts.
void remove_program_hook();

// For an srun that this process becomes, whose step ferry has judged already.
void remove_step_hook();

// The launchers' names under which this process's PATH has something else than the stand-in.
std::set<std::string> find_other_launchers();

}  // namespace ferry::cli
