// Finds the ranks of this node that hang on a disk or a file server. Such a rank stalls the job,
// and cannot be stopped for a move. It reads only /proc, on a thread that no file system can block.
#pragma once

#include "agent/hosting/ranks.h"
#include "net/worker.h"

namespace ferry::agent {

class HungRanks {
 public:
  using OnChange = std::function<void(Rank, const std::string& obstacle)>;  // empty once it is over
  HungRanks(Context& context, Ranks& ranks, OnChange on_change);

  bool hangs(Rank rank) const { return hung_.contains(rank); }

 private:
  struct Wait {
    Rank rank = 0;
    std::string path;  // empty if the call does not show it
    Instant since;
  };
  using Waits = std::map<std::string, Wait>;  // by a fingerprint of the thread and its call
  struct Round {
    Waits waits;
    Duration cpu_time{};
  };

  void schedule(Duration last_cpu_time);
  void look();
  static void add_waits(Rank rank, int keeper_pid, Waits& waits);
  void take(Waits waits);

  Ranks& ranks_;
  OnChange on_change_;
  Waits waits_;  // of the last round
  std::set<Rank> hung_;
  net::Timer timer_;
  net::Worker worker_;
};

}  // namespace ferry::agent
