// Lets the agent use the share of the CPUs that its frozen ranks leave unused, and get a CPU
// at once for the work of a replay.
//
// Outside a control group for CPU time, Linux divides busy CPUs evenly among sessions. Each rank
// has a session, and all the agent's senders together have one. Raising that one's weight needs
// CAP_SYS_NICE or RLIMIT_NICE. Within a control group, each sender already weighs as much as a
// rank.
#pragma once

#include <cstddef>

#include "net/loop.h"

namespace ferry::agent {

class CpuShare {
 public:
  explicit CpuShare(net::Loop& loop) : retry_(loop) {}
  CpuShare(const CpuShare&) = delete;
  ~CpuShare() { set_ranks(0, 0); }

  static bool can_be_raised();
  void set_ranks(std::size_t frozen, std::size_t beside_replay);

 private:
  void apply();

  int niceness_ = 0;
  net::Timer retry_;
};

}  // namespace ferry::agent
