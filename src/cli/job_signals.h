// Batch systems send a signal of the user's choice to every process of a job, as a warning that is
// meant for the program.
#pragma once

namespace ferry::cli {

// Ignores every signal that would end this process, except SIGINT, SIGTERM and those of faults.
// spawn() gives children the default actions again.
void ignore_signals_meant_for_job();

}  // namespace ferry::cli
