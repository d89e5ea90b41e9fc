#include "agent/moves/source/rank_hold.h"

#include <csignal>

namespace ferry::agent {

// A rank that Ctrl-Z holds must run to close its links. The stop waits among its held signals, so
// it takes effect again at whichever end gets the rank.
RankHold::RankHold(MoveContext& node, Rank rank) : node_(node), rank_(rank) {
  node_.link_broker.hold(rank_);
  node_.ranks.hold_signals(rank_);
  node_.ranks.tell(rank_, protocol::Flush{});
  const auto process = node_.ranks.process(rank_);
  if (!process || !node_.tree.signals().stopped_by()) return;
  process->send_signal(SIGCONT);
  node_.ranks.signal(rank_, SIGSTOP);
}

void RankHold::pack(NodeId destination) {
  is_packed_ = true;
  const protocol::RankReport report = node_.ranks.find(rank_).value();
  state_.stage = report.stage;
  state_.program = report.program;
  state_.signals_seen = node_.tree.signals();
  state_.signals_unsent = node_.ranks.unsent_signals(rank_);
  state_.step_signals_seen = node_.ranks.step_signals().had_by(rank_);
  nodes_step_signals_ = node_.ranks.step_signals().own();
  state_.output = node_.output.pack(rank_, destination, output_);
  state_.peers = node_.link_broker.known_peers(rank_);
  state_.peak_memory = node_.memory.needs_of(rank_, 0).peak;
}

AgentRankState RankHold::seal(std::vector<std::string> written_by_other_ranks) {
  state_.fences = node_.fences.pack(rank_);
  state_.written_by_other_ranks = std::move(written_by_other_ranks);
  return std::move(state_);
}

std::uint64_t RankHold::step_signals_since_pack() const {
  return node_.ranks.step_signals().sent_to_ranks_since(nodes_step_signals_);
}

void RankHold::let_run_here() {
  node_.fences.stay(rank_);
  if (is_packed_) node_.output.resume(rank_);
  if (node_.hosts(rank_)) node_.resume(rank_);
  node_.link_broker.release(rank_);
  node_.ranks.release_signals(rank_);
}

void RankHold::hand_over(Location location, Incarnation taker) {
  node_.tree.handed_over({rank_, location, taker});
  node_.output.forget(rank_);
  node_.fences.forget(rank_);
  node_.counter_addresses.erase(rank_);
  node_.ranks.forget(rank_);
  node_.link_broker.departed(rank_, location);
}

}  // namespace ferry::agent
