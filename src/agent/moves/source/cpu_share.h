// Lets the agent use the share of the CPUs that its frozen ranks leave unused.
//
// Outside a control group for CPU time, Linux divides busy CPUs evenly among sessions. Each rank
// has a session, and all the agent's senders together have one. Raising that one's weight needs
// CAP_SYS_NICE or RLIMIT_NICE. Within a control group, each sender already weighs as much as a
// rank.
#pragma once

#include <cstddef>

namespace ferry::agent {

class CpuShare {
 public:
  CpuShare() = default;
  CpuShare(const CpuShare&) = delete;
  ~CpuShare() { set_frozen_ranks(0); }

  void set_frozen_ranks(std::size_t count);

 private:
  int niceness_ = 0;
};

}  // namespace ferry::agent
