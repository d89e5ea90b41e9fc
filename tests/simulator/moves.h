// Drives the real drain, source, destination and witness, as src/agent/moves does.
#pragma once

#include "protocol/drain/handover.h"
#include "protocol/drain/task.h"
#include "protocol/move/source.h"
#include "protocol/move/witness.h"
#include "protocol/transfer/destination.h"
#include "simulator/cluster.h"

namespace ferry::simulator {

class Moves {
 public:
  explicit Moves(Agent& agent);

  // One attempt, with no cluster view and with any witnesses if none is given, unless the rank
  // cannot move now. The rank does not exit before its end; in the move of a DrainTask it may until
  // the flush.
  void start(Rank rank, NodeId destination, std::optional<NodeId> witness = {});

  // As `ferry move` does, or with no `ranks` a dry run.
  void order(std::optional<std::vector<Rank>> ranks, const protocol::move::MoveOptions& options);

  // `done` is called if the node has handed over its ranks and every duty.
  void drain(const protocol::move::MoveOptions& options, Task done);
  std::function<void(const protocol::move::Completion&)> on_drain_failed = [](const auto&) {};
  bool has_orders() const { return !tasks_.empty(); }
  void give_notice(Duration deadline);
  void on_job_end();
  void undrain();  // unless the drain is over
  void on_tree_retired() { handover_.on_left_tree(); }

  void receive(NodeId from, const protocol::move::Message& message);
  void receive(NodeId from, const protocol::transfer::Message& message);
  void receive(NodeId from, const MoveHeartbeat& heartbeat);
  void receive(NodeId from, const Echo& echo);
  void receive(NodeId from, const protocol::drain::RecallMessage& message);
  void on_flushed(Rank rank, const protocol::Flushed& flushed);
  void on_rank_exit(Rank rank);
  void on_streams_broken(NodeId node);
  void tick();

  bool act();  // whether there was anything to do
  Instant deadline() const;
  bool has_frozen(Rank rank) const;
  std::uint32_t count_free_slots() const;  // a node that has no slots in the spec has no limit
  void describe(protocol::NodeReport& report) const;

 private:
  using Source = protocol::transfer::Source;
  using Destination = protocol::transfer::Destination;
  using DrainTask = protocol::drain::DrainTask;
  using Gate = std::shared_ptr<const std::set<Rank>>;  // as in MoveHeartbeat
  using MoveId = protocol::move::MoveId;

  static constexpr const char* undrained = "undrained";

  struct Leaving {
    std::optional<Process::Image> image;
    bool flush_sent = false;
    bool has_rank = true;
    std::optional<protocol::move::PrecopyState> precopy;
    std::optional<double> link_bytes_per_second;
    protocol::move::TwinProgress twin;
    bool twin_is_unsound = false;  // any other runs until the drain ends its replay
    bool replay_is_over = false;
    std::uint64_t memory_bytes = 0;  // as its task sees it
  };
  struct Outgoing {
    Source machine;
    std::optional<MoveHeartbeat> heartbeat;
    std::map<Rank, Leaving> ranks;    // until their attempts have ended
    std::shared_ptr<DrainTask> task;  // null if it came from start()
  };
  using HarmedRank = std::pair<Rank, std::weak_ptr<DrainTask>>;
  struct Incoming {
    Destination machine;
    std::map<Rank, MoveHeartbeat::SentRank> received;
    std::set<Rank> booked;
    std::set<Rank> receiving;
    std::set<Rank> adopted;
  };

  // moves.cpp
  void send(const protocol::move::Send& send);
  void send(const protocol::transfer::Send& send);
  void note_step(MoveId id, bool is_grant);
  bool is_leaving(Rank rank) const;
  Outgoing& launch(protocol::move::Source::Plan plan,
                   std::vector<protocol::transfer::Members> groups);
  Outgoing& transfer_of(Rank rank);
  void end_attempt(const Outgoing& transfer, Rank rank);
  std::size_t end_finished_moves();
  protocol::move::VoterId issue_voter_id();
  Duration work_time();
  bool fails();

  // drain.cpp
  protocol::drain::NodeState sample() const;
  protocol::drain::PaceSample sample_pace();
  protocol::drain::Duties sample_duties() const;
  bool serve(const std::shared_ptr<DrainTask>& task);
  void ask_for_stall(const std::shared_ptr<DrainTask>& task, std::uint32_t stall);
  void request_placement(const std::shared_ptr<DrainTask>& task,
                         protocol::placement::Request request);
  void start_for(const std::shared_ptr<DrainTask>& task, protocol::drain::StartTransfer start);
  void watch_groups(const Outgoing& transfer);
  void probe_path(const std::shared_ptr<DrainTask>& task, NodeId node);
  void start_twin(Rank rank);
  void steer(protocol::drain::SteerMove order);
  bool hand_over(const std::shared_ptr<DrainTask>& task);
  void send_exited_rank(protocol::drain::Handover::SendExitedRank send);
  bool take_exited_rank(const protocol::RankReport& report);
  void on_complete(const DrainTask& task, const protocol::move::Completion& completion);

  // waves.cpp
  void close_gate(const std::shared_ptr<DrainTask>& task, const std::vector<Rank>& ranks);
  void open_gate(const Gate& gate);
  void check_group_is_whole(const Gate& gate) const;
  void take_gated_rank(Rank rank, NodeId source, const Gate& gate);
  void advance_partings();
  bool is_gated(Rank rank) const { return closed_gates_.contains(rank); }
  bool awaits_group(Rank rank) const;
  void recall(NodeId from, const protocol::drain::Recall& recall);
  void answer_recall(const DrainTask& task, const protocol::move::Completion& completion);
  bool awaits_return_of(Rank rank) const;
  void check_wave_freezes_alone(const Outgoing& wave) const;

  // move_source.cpp
  void perform(Outgoing& transfer, const Source::Action& action);
  void perform(Outgoing& transfer, Source::Work step);
  void later(const Outgoing& transfer, Duration delay, std::function<void(Outgoing&)> task);
  void work(const Outgoing& transfer, Rank rank, std::function<void(Outgoing&)> finish,
            Duration extra_time = {});
  void give_up_work(MoveId id, Rank rank);
  bool hangs();
  void beat(MoveId id, bool again);
  void connect_probe(MoveId id, NodeId node);
  void run_twin(Outgoing& transfer, Rank rank);
  void flush(Outgoing& transfer, Rank rank);
  void copy(Outgoing& transfer, Rank rank);
  void seal(Outgoing& transfer, Rank rank);
  void resume_at_source(Outgoing& transfer, Rank rank);
  void kill_source_copy(Outgoing& transfer, Rank rank);
  void locate(MoveId id, Rank rank);

  // move_destination.cpp
  void perform(Incoming& transfer, const Destination::Action& action);
  void perform(Incoming& transfer, Destination::Work step);
  void work(const Incoming& transfer, Rank rank, std::function<void(Incoming&)> finish);
  void book(Incoming& transfer, Rank rank);
  void release(Incoming& transfer, Rank rank);
  void run(Incoming& transfer, Rank rank);

  Agent& agent_;
  Cluster& cluster_;
  Stage& stage_;
  protocol::move::Timing timing_;
  protocol::move::Witness witness_;
  std::uint64_t voter_ids_issued_ = 0;
  std::uint64_t placements_asked_ = 0;
  std::uint64_t placements_taken_ = 0;
  Instant probe_cooldown_until_;
  Instant hung_until_;                   // a file system of this node
  std::map<NodeId, double> path_rates_;  // in bytes a second
  std::optional<double> slowdown_;       // of this node, from its first order on
  std::map<MoveId, Outgoing> outgoing_;
  std::map<MoveId, Incoming> incoming_;

  protocol::Cordon cordon_ = protocol::Cordon::open;
  std::vector<std::shared_ptr<DrainTask>> tasks_;
  std::vector<HarmedRank> harmed_by_twins_;  // and the orders whose attempts they have failed
  std::set<Rank> stuck_in_drain_;      // its last attempt failed, and not for something that passes
  std::map<Rank, Gate> closed_gates_;  // of the ranks that are here
  std::map<const DrainTask*, Gate> gates_;                           // that each task has closed
  std::vector<std::pair<Gate, protocol::drain::Parting>> arrivals_;  // of groups that come in waves
  bool has_job_ended_ = false;
  std::map<NodeId, std::pair<const DrainTask*, protocol::drain::Recall>> recalls_;  // by caller
  protocol::drain::Handover handover_;
  std::shared_ptr<bool> sending_exited_rank_;  // null unless it is
  Task on_drained_;                            // set while a drain is under way
};

}  // namespace ferry::simulator
