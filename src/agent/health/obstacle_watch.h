// Finds the ranks of this node that cannot move, long before they need to. It puts the reason into
// the rank's report. If the obstacle lasts, the launcher prints it too.
#pragma once

#include <set>

#include "agent/health/hung_ranks.h"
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
    std::shared_ptr<image::Process> process;  // set only while the worker needs it
    image::ObstacleCheck check;
    Error obstacle;  // has an empty message if there is no obstacle
    Instant since;   // when this obstacle was first seen
  };
  struct Round {
    std::vector<Finding> findings;
    Duration cpu_time{};
  };

  void schedule(const Round& last);
  bool has_one_host() const;
  // The ranks' pids, by the hosts on which they began, if the whole job is on this node.
  std::map<std::string, image::Neighbours> neighbours_if_alone() const;
  void check_ranks();
  void take(Finding finding);
  void take_hang(Rank rank, const std::string& obstacle);
  void announce(Rank rank, const std::string& obstacle);

  Context& context_;
  Ranks& ranks_;
  Tree& tree_;
  std::map<Rank, Finding> findings_;  // of the last round, for ranks that are still here
  std::set<std::string> announced_;   // with their digits removed; at most announcements_max
  bool has_new_obstacle_ = false;     // which the last round was the first to see
  bool was_hurried_ = false;
  net::Timer timer_;
  net::Worker worker_;
  HungRanks hung_ranks_{context_, ranks_, std::bind_front(&ObstacleWatch::take_hang, this)};
};

}  // namespace ferry::agent
