// One transfer between two nodes, with a witness on a third, under random faults. The state
// machines are the real ones. The agents' work is a delay, and an observer checks each step of it.
#pragma once

#include "protocol/move/witness.h"
#include "protocol/transfer/destination.h"
#include "protocol/transfer/source.h"
#include "simulator/network.h"

namespace ferry::simulator {

class TransferTrial {
 public:
  // Without `has_faults` every rank must arrive.
  TransferTrial(Stage& stage, std::uint32_t rank_count, bool has_faults);

  // Throws a Violation if a promise is broken. Returns the messages that the three nodes sent.
  std::uint32_t run_to_the_end();

 private:
  using Source = protocol::transfer::Source;
  using Destination = protocol::transfer::Destination;
  using GroupIndex = protocol::transfer::GroupIndex;
  enum Node : NodeId { source_node, destination_node, witness_node, node_count };
  enum class Copy : std::uint8_t { none, runs, stopped };

  // What an observer knows of one rank.
  struct Seen {
    GroupIndex group = 0;  // or the one that it is tied to
    Epoch epoch = 0;
    bool has_twin = false;
    bool flushed = false;
    bool sent = false;
    bool discarded = false;  // by the destination
    bool stays = false;      // the source has been told to resume it
    Copy at_source = Copy::runs;
    Copy at_destination = Copy::none;
  };

  // transfer.cpp
  void plan_faults();
  void strike();
  void post(NodeId from, NodeId to, Task arrive);
  void send(NodeId from, const protocol::transfer::Send& send);
  void send(NodeId from, const protocol::move::Send& send);
  void beat();
  void drive_witness();
  void check_safety() const;
  void check_end();
  bool all_that_go(const std::function<bool(const Seen&)>& holds) const;
  Duration work() { return stage_.dice.span(100us, 300ms); }
  bool fails() { return has_faults_ && stage_.dice.percent(failure_percent_); }
  Instant now() const { return stage_.now(); }

  // transfer_ends.cpp
  void at_source(Duration delay, Task task);
  void drive_source();
  void perform(const Source::Action& action);
  void gather();
  void share_cargo();
  void stop_rank(Source::Work step);
  void perform(Source::Work step);
  void send_rank(Rank rank);
  void at_destination(Duration delay, Task task);
  void drive_destination();
  void perform(const Destination::Action& action);
  void perform(Destination::Work step);
  void rebuild_rank(Rank rank);
  void run_rank(Rank rank);

  Stage& stage_;
  const bool has_faults_;
  const std::uint32_t failure_percent_;
  const protocol::move::Timing timing_{.node_timeout = 60s};
  Network network_;
  std::vector<std::shared_ptr<Actor>> agents_;
  std::vector<Seen> ranks_;
  std::optional<Source> source_;
  std::optional<Destination> destination_;
  protocol::move::Witness witness_{3, timing_};
  std::uint64_t voter_ids_ = 0;
  std::uint32_t messages_ = 0;
  std::uint32_t polls_answered_ = 0;
  std::uint32_t cargo_sent_ = 0;
  bool gathered_ = false;
  bool has_lost_node_ = false;
  bool job_stopped_ = false;
};

}  // namespace ferry::simulator
