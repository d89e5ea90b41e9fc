// Finds out which of this node's ranks cannot move, long before anyone needs to move them. It puts
// the reason into the rank's report, and has the launcher say it if it lasts.
#pragma once

#include <set>

#include "agent/hosting/ranks.h"
#include "agent/tree/tree.h"
#include "image/obstacle_check.h"
#include "net/worker.h"

namespace ferry::agent {

class ObstacleWatch {
 public:
  ObstacleWatch(Context& context, Ranks& ranks, Tree& tree);

  void on_rank_change(Rank rank);

 private:
  struct Finding {
    Rank rank = 0;
    Epoch epoch = 0;
    std::shared_ptr<image::Process> process;  // only on the way to the worker
    image::ObstacleCheck check;
    Error obstacle;  // no message: none
    Instant since;   // when this obstacle was first seen
  };
  struct Round {
    std::vector<Finding> findings;
    Duration cpu_time{};
  };

  void schedule(Duration last_cpu_time);
  std::vector<int> pids_if_alone() const;  // of the ranks, if the whole job is on this node
  void check_ranks();
  void take(Finding finding);
  void announce(Rank rank, const std::string& obstacle);

  Context& context_;
  Ranks& ranks_;
  Tree& tree_;
  std::map<Rank, Finding> findings_;  // of the last round, for ranks that are still here
  std::set<std::string> announced_;   // without their numbers; at most announcements_max
  net::Timer timer_;
  net::Worker worker_;
};

}  // namespace ferry::agent
