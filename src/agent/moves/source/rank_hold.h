// What the agent holds back for a leaving rank from its flush on: links, signals, output and lock
// fences. It packs those for the destination, and at the end lets the rank have them again or
// forgets them.
#pragma once

#include "agent/moves/agent_rank_state.h"
#include "agent/moves/move_context.h"

namespace ferry::agent {

class RankHold {
 public:
  RankHold(MoveContext& node, Rank rank);  // tells the rank to flush

  void pack(NodeId destination);  // once the rank is frozen
  // Adds the fences. No other transfer can fence the rank from now on.
  AgentRankState seal(std::vector<std::string> written_by_other_ranks);
  Spools take_output() { return std::move(output_); }

  // The set of those that Slurm has sent the frozen copy. The destination makes up for them.
  std::uint64_t step_signals_since_pack() const;

  void let_run_here();
  void hand_over(Location location, Incarnation taker);

 private:
  MoveContext& node_;
  Rank rank_;
  AgentRankState state_;
  Spools output_;
  std::optional<StepSignals::Counts> nodes_step_signals_;  // at pack()
  bool is_packed_ = false;
};

}  // namespace ferry::agent
