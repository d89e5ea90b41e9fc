// Batch systems send a signal of the user's choice to every process of a job, as a warning that is
// meant for the program.
#pragma once

#include "base/fd.h"
#include "net/loop.h"

namespace ferry::cli {

// Ignores every signal that would end this process, except SIGINT, SIGTERM and those of faults.
// spawn() gives children the default actions again.
void ignore_signals_meant_for_job();

// Ignores them too, but tells of each on the loop.
class SignalsMeantForJob {
 public:
  SignalsMeantForJob(net::Loop& loop, std::function<void(int)> handle);

 private:
  void read_signals();

  Fd signals_;
  net::Watch watch_;
  std::function<void(int)> handle_;
};

}  // namespace ferry::cli
