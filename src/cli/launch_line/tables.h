// The options of each launcher. A test checks that docs/reference/launcher-options.md lists every
// one.
#pragma once

#include "cli/launch_line/launch_line.h"

namespace ferry::cli {

OptionTable mpirun_options();  // those of Open MPI's mpirun and of Hydra's mpiexec
OptionTable srun_options();

// What the launcher would take from its environment, as options that go before the user's.
std::vector<std::string> mpirun_defaults();
std::vector<std::string> srun_defaults();
bool is_launcher_parameter(const std::string& name);  // one that mpirun_defaults() reads

// Open MPI takes a list, as in "ssh : rsh".
std::string first_remote_shell(std::string_view list);

// These need the line's dialect, and so come after it has been read.
Result<> complete_srun_line(LaunchLine& line);
Result<> read_timeout_variable(LaunchLine& line);
void read_remote_shell_variable(LaunchLine& line);
void note_unread_variables(LaunchLine& line);

}  // namespace ferry::cli
