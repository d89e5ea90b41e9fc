// What an agent does on SIGTERM: it drains its node, and then exits.
//
// A batch system that ends a job sends the same signal to every agent. So each agent cordons its
// node at once, and waits a moment before it moves anything. Then no rank has a destination, and
// the job ends. Under Slurm the ranks get the signal too, and it is for them or Slurm to end it.
#pragma once

#include "agent/moves/moves.h"
#include "base/timeouts/health.h"

namespace ferry::agent {

class DrainOnSigterm {
 public:
  DrainOnSigterm(Context& context, Ranks& ranks, Tree& tree, Moves& moves, net::Task on_free);

 private:
  void drain();
  void check();
  bool has_duties() const {
    return !ranks_.reports().empty() || moves_.is_busy() || moves_.holds_files();
  }

  const protocol::JobSpec& spec_;
  Ranks& ranks_;
  Tree& tree_;
  Moves& moves_;
  net::Task on_free_;
  Instant signalled_at_ = Clock::now();
  Instant last_duty_ = Clock::now();
  Duration retry_delay_ = timeouts::sigterm_drain_retry_min;
  net::Timer next_drain_;
  net::Timer next_check_;
};

}  // namespace ferry::agent
