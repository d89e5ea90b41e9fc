// Under Slurm the launcher's exit ends the script, and so the allocation and the job. A launcher
// that is out of touch therefore waits until Slurm says that the job's agents are gone.
#pragma once

#include "cli/console/console.h"
#include "cli/reach.h"
#include "net/worker.h"
#include "scheduler/steps.h"

namespace ferry::cli {

class StepPoll {
 public:
  StepPoll(net::Loop& loop, const protocol::JobSpec& spec, const net::Credentials& credentials,
           Console& console);

 private:
  void poll();
  void hear(const Result<scheduler::Steps>& steps);
  void look_for_agents();
  void check_listing();

  net::Loop& loop_;
  protocol::JobSpec spec_;
  Contact contact_;
  Console& console_;
  Instant in_touch_at_ = Clock::now();
  bool has_warned_ = false;  // since in_touch_at_
  bool has_found_none_ = false;
  net::Pending question_;
  net::Pending search_;
  net::Timer timer_;
  Instant next_check_;         // never while one is under way
  bool is_left_over_ = false;  // the step is listed, but has no agents
  net::Worker checker_{loop_, net::ThreadStart::with_first_work};
};

// For a launcher that has stepped down. Within the job's allocation, returns only once the job's
// agents are gone.
void hold_allocation(const protocol::JobSpec& spec, const net::Credentials& credentials);

}  // namespace ferry::cli
