// Drives the real source, destination and witness, as src/agent/moves does.
#pragma once

#include "protocol/move/destination.h"
#include "protocol/move/source.h"
#include "protocol/move/witness.h"
#include "simulator/cluster.h"

namespace ferry::simulator {

class Moves {
 public:
  explicit Moves(Agent& agent);

  void start(Rank rank, NodeId destination);  // unless the rank cannot move now

  // `done` is called if the node has handed over its ranks and every duty.
  void drain(std::function<NodeId()> choose_destination, Task done);
  void on_tree_retired() { tree_retired_ = true; }

  void receive(NodeId from, const protocol::move::Message& message);
  void receive(NodeId from, const Pulse& pulse);
  void receive(NodeId from, const Echo& echo);
  void on_flushed(Rank rank, const protocol::Flushed& flushed);
  void on_streams_broken(NodeId node);
  void tick();

  bool act();  // whether there was anything to do
  Instant deadline() const;
  bool has_frozen(Rank rank) const;
  void describe(protocol::NodeReport& report) const;

 private:
  using Source = protocol::move::Source;
  using Destination = protocol::move::Destination;
  using MoveId = protocol::move::MoveId;

  struct Outgoing {
    Source machine;
    std::optional<Pulse> pulse;
    std::optional<Process::Image> image;
    bool flush_sent = false;
    bool has_rank = true;
  };
  struct Incoming {
    Destination machine;
    protocol::move::Prepare request;
    Pulse luggage;
    bool booked = false;
    bool receiving = false;
    bool adopted = false;
  };

  // moves.cpp
  void send(const protocol::move::Send& send);
  void receive_as_destination(NodeId from, MoveId id, const protocol::move::ToDestination& message);
  bool is_leaving(Rank rank) const;
  void advance_drain();
  bool has_no_part_in_a_move() const;
  protocol::move::Seat issue_seat();
  Duration work_time();
  bool fails();

  // move_source.cpp
  void perform(Outgoing& move, const Source::Action& action);
  void work(Outgoing& move, std::function<void(Outgoing&)> finish);
  void beat(MoveId id, bool again);
  void knock(MoveId id, NodeId node);
  void flush(Outgoing& move);
  void copy(Outgoing& move);
  void reinstate(Outgoing& move);
  void relinquish(Outgoing& move);
  void locate(Outgoing& move);

  // move_destination.cpp
  void perform(Incoming& move, const Destination::Action& action);
  void work(Incoming& move, std::function<void(Incoming&)> finish);
  void book(Incoming& move);
  void run(Incoming& move);
  void discard(Incoming& move);

  Agent& agent_;
  Cluster& cluster_;
  Stage& stage_;
  protocol::move::Timing timing_;
  protocol::move::Witness witness_;
  std::uint64_t seats_issued_ = 0;
  Instant impatient_until_;
  std::map<MoveId, Outgoing> outgoing_;
  std::map<MoveId, Incoming> incoming_;

  protocol::Cordon cordon_ = protocol::Cordon::open;
  std::function<NodeId()> choose_destination_;
  Task on_drained_;
  std::size_t attempts_left_ = 0;
  bool tree_retired_ = false;
};

}  // namespace ferry::simulator
