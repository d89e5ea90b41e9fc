// Takes this node's vitals, and carries out what its health::Watchman decides.
#pragma once

#include "agent/driver.h"
#include "agent/health/counters.h"
#include "agent/moves/moves.h"
#include "protocol/health/watchman.h"

namespace ferry::agent {

class SlowNodeWatch final : Driver<protocol::health::Watchman> {
 public:
  SlowNodeWatch(Context& context, Ranks& ranks, Tree& tree, Moves& moves);

  void on_rank_message(Rank rank, const protocol::FromRank& message);
  void describe(protocol::NodeReport& report) const { report.suspicion = watchman_.suspicion(); }

 private:
  using Watchman = protocol::health::Watchman;

  std::vector<Patient> find_patients();
  void take_vitals();
  void enter(Counters counters, double probe_rate);
  void perform(Action& action) override;
  void act(const Watchman::Send& send);
  void act(Watchman::Suspect);
  void act(Watchman::Survey);
  void act(const Watchman::Perform& request);
  void act(const Watchman::Drain& drain);
  void act(const Watchman::Stay& stay);

  Context& context_;
  Ranks& ranks_;
  Tree& tree_;
  Moves& moves_;
  Watchman& watchman_ = machine_;
  std::map<Rank, std::uint64_t> waiting_clocks_;
  std::vector<int> pids_;
  std::optional<Counters> counters_;
  bool has_tried_to_drain_ = false;  // so the node is closed by this class, which may try again
  net::Timer next_sample_;
  net::Worker worker_;
};

}  // namespace ferry::agent
