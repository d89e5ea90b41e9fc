// Takes the digests of the ranks' programs and libraries while their disks are well: when a rank
// has started MPI or has arrived, and then in rounds. See image/software/known_versions.h.
#pragma once

#include "agent/hosting/ranks.h"
#include "net/worker.h"

namespace ferry::agent {

class SoftwareWatch {
 public:
  SoftwareWatch(Context& context, Ranks& ranks);

  void on_rank_change(Rank rank);

 private:
  void schedule(Duration last_cpu_time);
  void look_at_all();

  Context& context_;
  Ranks& ranks_;
  std::map<Rank, int> seen_pids_;  // of the ranks that have had a look of their own
  net::Timer timer_;
  net::Worker worker_;
};

}  // namespace ferry::agent
