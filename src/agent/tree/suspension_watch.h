// A job can have several of Slurm's allocations, and Slurm suspends each by itself. The nodes of a
// suspended one are silent, but not lost. So a root that misses ranks asks Slurm.
#pragma once

#include "agent/tree/tree.h"

namespace ferry::agent {

std::uint32_t own_allocation();  // 0 outside Slurm
Duration suspension_poll_interval(const protocol::JobSpec& spec);

class SuspensionWatch {
 public:
  SuspensionWatch(Context& context, Tree& tree);

  void restart();  // after a change of the node timeout

 private:
  void poll();
  void look_for_stopped_agent();

  Context& context_;
  Tree& tree_;
  bool missed_ranks_ = false;  // at the last poll
  bool has_told_ = false;
  bool has_found_stopped_agent_ = false;  // since ranks went missing
  net::Pending call_;
  net::Pending question_;
  net::Timer timer_;
};

}  // namespace ferry::agent
