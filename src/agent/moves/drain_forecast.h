// Keeps an estimate of this node's drain for `ferry status`, and has the launcher warn if the drain
// would outlast the job's notice.
//
// A driver does not know what a cloud or a switch lets through, so the link is measured: towards
// two nodes in turn, since either may be the slow end.
#pragma once

#include "agent/moves/move_context.h"
#include "agent/moves/path_probes.h"

namespace ferry::agent {

class DrainForecast {
 public:
  explicit DrainForecast(MoveContext& move_context);

  protocol::DrainEstimate estimate() const;

 private:
  using Sizes = std::map<Rank, std::uint64_t>;

  void schedule();
  void look();
  protocol::drain::Cargo cargo() const;
  std::vector<NodeId> choose_peers() const;
  void probe(std::vector<NodeId> peers, std::optional<double> best);
  void schedule_probe();
  bool is_late() const;
  void warn_if_late();

  MoveContext& move_context_;
  Sizes memory_bytes_;  // of the running ranks; an entry changes only when it is far off
  std::map<Rank, protocol::drain::RankContents> contents_;  // likewise
  bool is_measured_ = false;
  Instant next_probe_;        // never while a probe is under way
  Duration late_interval_{};  // between probes, while a drain would outlast its notice
  bool has_warned_ = false;
  std::optional<PathProbe> probe_;
  net::Timer next_peer_;
  net::Timer next_round_;
};

}  // namespace ferry::agent
