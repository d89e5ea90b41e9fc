// Batch systems send a signal of the user's choice to a job, as a warning that is meant
// for the program.
#pragma once

#include "base/fd.h"
#include "net/loop.h"

namespace ferry::cli {

// Ignores every signal that would end this process, except SIGINT, SIGTERM and those of faults.
// spawn() gives children the default actions again.
void ignore_signals_meant_for_job();

// Ignores them too, but tells of each on the loop, and also of SIGINT, SIGTERM, SIGURG and
// SIGWINCH. The process's other threads must block them all. One that no terminal controls
// `hears_job_control` too: SIGTSTP and SIGCONT.
class AgentSignals {
 public:
  using Handler = std::function<void(int number, pid_t sender)>;  // -1 if no process has sent it
  AgentSignals(net::Loop& loop, bool hears_job_control, Handler handle);

 private:
  void read_signals();

  Fd signals_;
  net::Watch watch_;
  Handler handle_;
};

}  // namespace ferry::cli
