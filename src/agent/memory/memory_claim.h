// How the agents of different jobs on one host tell each other of their ranks' peaks. A claim is
// the abstract name of a Unix socket that takes no connection. So it needs no disk, every user can
// read it in /proc/net/unix, and it ends with its agent.
#pragma once

#include "base/fd.h"
#include "protocol/ids.h"

namespace ferry::agent {

class MemoryClaim {
 public:
  explicit MemoryClaim(JobId job);

  // The sum of the peaks of this agent's ranks, present and booked, and how far they are below it.
  // `arriving_bytes` is what the booked ones need at once.
  void publish(std::uint64_t peak_bytes, std::uint64_t growth_bytes, std::uint64_t arriving_bytes);

  // By how much the ranks of other jobs may grow.
  struct Growth {
    std::uint64_t on_machine_bytes = 0;
    std::uint64_t in_group_bytes = 0;  // under this agent's own limit
  };
  enum class Until : bool { arrived, peaks };
  Growth of_other_jobs(Until until) const;

 private:
  JobId job_;
  std::uint64_t group_;
  std::uint64_t pid_namespace_;
  std::string name_;
  Fd socket_;
};

}  // namespace ferry::agent
