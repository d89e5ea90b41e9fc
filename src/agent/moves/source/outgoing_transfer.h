// A transfer that is leaving this node: passes each action of its machine to the part that does it.
#pragma once

#include "agent/driver.h"
#include "agent/moves/source/cargo_hold.h"
#include "agent/moves/source/outgoing_link.h"
#include "agent/moves/source/shared_files.h"
#include "protocol/drain/task.h"

namespace ferry::agent {

class OutgoingTransfer final : public Driver<Source, Pauses::skip> {
 public:
  OutgoingTransfer(MoveContext& node, protocol::drain::StartTransfer start);
  ~OutgoingTransfer() override;

  const LeavingRanks& ranks() const { return ranks_; }
  LeavingRank* find(Rank rank);  // null once its attempt has been taken
  protocol::drain::NodeState::Move state_of(Rank rank) const;
  move::RankProfile profile_of(Rank rank) const;
  const LocalFilesCargo& local_files_of(Rank rank) { return cargo_.local_files_of(rank); }
  void cut_cargo_short() { cargo_.cut_short(); }

  // Those that have finished since the last call. Their ranks no longer count as leaving.
  struct Attempt {
    move::Outcome outcome;
    bool found_child = false;  // it was refused for a child process
  };
  std::vector<Attempt> take_attempts();
  bool finished() const { return ranks_.empty(); }

 private:
  // All of the machine's state that the log and the drain must hear of at once.
  using Milestone = std::tuple<Source::Step, protocol::MovePhase, bool, bool, bool, bool, bool>;

  void perform(Action& action) override;
  void on_rest() override;
  std::string_view hold_point_before(const Action& action) const override;
  std::string describe_parties() const override;
  void note_milestone();

  void act(const protocol::transfer::Send& send);
  void act(const move::Send& send);
  void act(Source::Work work);
  void act(Source::Poll);
  void act(Source::SendCargo send);
  void act(Source::Replay replay) { ranks_.at(replay.rank).replay().start(); }
  void act(const Source::Retire& retire);
  void act(Source::Locate locate);
  void act(move::Source::OpenHeartbeat open) { link_.open_heartbeat(open.destination); }
  void act(move::Source::ConnectProbe);
  void act(move::Source::ProbeCooldown cooldown) { node_.probe_cooldown_until = cooldown.until; }
  void act(move::Source::OpenStreams open);
  std::string subject() const;  // for the log

  MoveContext& node_;
  TransferContext context_;
  LeavingRanks ranks_;
  CopyMemory memory_{context_};
  NeighbourSurvey survey_{context_};
  CargoHold cargo_{context_, ranks_};
  SharedFileCheck file_check_;
  OutgoingLink link_{context_, ranks_, memory_};
  std::optional<Milestone> milestone_;
  std::optional<bool> has_spare_cpus_;  // when the pre-copy began
  SpareCpus spare_cpus_;                // if so
  const std::uint64_t cpus_ = cpus_digest();
  Lifetime lifetime_;
};

// Whether the ranks here leave a CPU for the work of their moves.
bool has_spare_cpus(const MoveContext& node);

}  // namespace ferry::agent
