// Drives the real drain, source, destination and witness, as src/agent/moves does.
#pragma once

#include "protocol/drain/handover.h"
#include "protocol/drain/move_group.h"
#include "protocol/drain/task.h"
#include "protocol/move/destination.h"
#include "protocol/move/source.h"
#include "protocol/move/witness.h"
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
  void undrain();  // unless the drain is over
  void on_tree_retired() { handover_.on_left_tree(); }

  void receive(NodeId from, const protocol::move::Message& message);
  void receive(NodeId from, const MoveHeartbeat& heartbeat);
  void receive(NodeId from, const Echo& echo);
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
  using Source = protocol::move::Source;
  using Destination = protocol::move::Destination;
  using DrainTask = protocol::drain::DrainTask;
  using MoveGroup = protocol::drain::MoveGroup;
  using MoveId = protocol::move::MoveId;

  static constexpr const char* undrained = "undrained";

  struct Outgoing {
    Source machine;
    std::optional<MoveHeartbeat> heartbeat;
    std::optional<Process::Image> image;
    bool flush_sent = false;
    bool has_rank = true;
    std::optional<protocol::move::PrecopyState> precopy;
    std::optional<double> link_bytes_per_second;
    protocol::move::TwinProgress twin;
    bool twin_is_unsound = false;  // any other runs until the drain ends its replay
    bool replay_is_over = false;
    std::shared_ptr<DrainTask> task;   // null if it came from start()
    std::shared_ptr<MoveGroup> group;  // likewise
    bool awaits_group = false;
    std::uint64_t memory_bytes = 0;  // as its task sees it
    bool is_inseparable = false;
  };
  using HarmedRank = std::pair<Rank, std::weak_ptr<DrainTask>>;
  struct Incoming {
    Destination machine;
    protocol::move::Prepare request;
    MoveHeartbeat agent_state;
    bool booked = false;
    bool receiving = false;
    bool adopted = false;
  };

  // moves.cpp
  void send(const protocol::move::Send& send);
  void receive_as_destination(NodeId from, MoveId id, const protocol::move::ToDestination& message);
  bool is_leaving(Rank rank) const;
  Outgoing& launch(Source::Plan plan);
  Outgoing* find_outgoing(Rank rank);
  std::size_t end_finished_moves();
  protocol::move::VoterId issue_voter_id();
  Duration work_time();
  bool fails();

  // drain.cpp
  protocol::drain::NodeState sample() const;
  protocol::drain::Duties sample_duties() const;
  bool serve(const std::shared_ptr<DrainTask>& task);
  void ask_for_stall(const std::shared_ptr<DrainTask>& task, std::uint32_t stall);
  void request_placement(const std::shared_ptr<DrainTask>& task,
                         protocol::placement::Request request);
  void start_for(const std::shared_ptr<DrainTask>& task, protocol::drain::StartMove start);
  void probe_path(const std::shared_ptr<DrainTask>& task, NodeId node);
  void start_twin(Outgoing& move);
  void steer(protocol::drain::SteerMove order);
  bool hand_over(const std::shared_ptr<DrainTask>& task);
  void send_exited_rank(protocol::drain::Handover::SendExitedRank send);
  bool take_exited_rank(const protocol::RankReport& report);
  void on_complete(const DrainTask& task, const protocol::move::Completion& completion);

  // move_group.cpp
  void form_groups();
  bool must_stay_together(NodeId destination) const;
  void require_whole_group(Rank rank, const std::vector<Outgoing*>& members) const;
  void follow_group(Outgoing& move);
  void decide_arrivals();

  // move_source.cpp
  void perform(Outgoing& move, const Source::Action& action);
  void work(Outgoing& move, std::function<void(Outgoing&)> finish, Duration extra_time = {});
  void give_up_work(MoveId id);
  bool hangs();
  void beat(MoveId id, bool again);
  void connect_probe(MoveId id, NodeId node);
  void run_twin(Outgoing& move);
  void flush(Outgoing& move);
  void copy(Outgoing& move);
  void resume_at_source(Outgoing& move);
  void kill_source_copy(Outgoing& move);
  void locate(Outgoing& move);

  // move_destination.cpp
  void perform(Incoming& move, const Destination::Action& action);
  void work(Incoming& move, std::function<void(Incoming&)> finish);
  void book(Incoming& move);
  void release(Incoming& move);
  void run(Incoming& move);
  void discard(Incoming& move);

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
  std::map<MoveId, Outgoing> outgoing_;
  std::map<MoveId, Incoming> incoming_;

  protocol::Cordon cordon_ = protocol::Cordon::open;
  std::vector<std::shared_ptr<DrainTask>> tasks_;
  std::vector<HarmedRank> harmed_by_twins_;  // and the orders whose attempts they have failed
  std::set<Rank> stuck_in_drain_;  // its last attempt failed, and not for something that passes
  protocol::drain::Handover handover_;
  std::shared_ptr<bool> sending_exited_rank_;  // null unless it is
  Task on_drained_;                            // set while a drain is under way
};

}  // namespace ferry::simulator
