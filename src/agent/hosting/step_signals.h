// Slurm's signals on this node: those that its agent has had, and those that each rank has had. A
// rank's counts move with it, and it gets from here whatever it lacks of the job's.
#pragma once

#include <map>

#include "agent/context.h"
#include "protocol/tree/step_signals.h"

namespace ferry::agent {

class Ranks;

class StepSignals {
 public:
  using Counts = protocol::tree::SignalCounts;

  StepSignals(const protocol::JobSpec& spec, Ranks& ranks);

  // Nothing if Slurm's signals to the job do not reach this agent.
  const std::optional<Counts>& own() const { return own_; }
  void on_own_signal(int number);

  void on_news(const protocol::tree::StepSignalLog& log);
  const Counts& numbered() const { return log_.sent; }

  Counts had_by(Rank rank) const;
  void on_arrival(Rank rank, const Counts& had);

  // The set of those that Slurm itself has sent this node's ranks since own() was `earlier`.
  std::uint64_t sent_to_ranks_since(const std::optional<Counts>& earlier) const;

 private:
  void make_up(Rank rank);
  void pass_job_control_on(int number);

  Ranks& ranks_;
  std::optional<Counts> own_;
  const bool slurm_signals_ranks_;  // then they get from here only what a move has made them miss
  protocol::tree::StepSignalLog log_;
  std::map<Rank, Counts> had_;
  bool is_suspended_ = false;
};

}  // namespace ferry::agent
