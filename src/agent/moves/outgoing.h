// A rank that is leaving this node: carries out what its move::Source decides.
#pragma once

#include <semaphore>

#include "agent/driver.h"
#include "agent/moves/agent_rank_state.h"
#include "agent/moves/late_signals.h"
#include "agent/moves/move_context.h"
#include "agent/moves/move_heartbeat.h"
#include "agent/moves/move_log.h"
#include "agent/moves/move_streams.h"
#include "agent/moves/rank_profile.h"
#include "agent/moves/shared_files.h"
#include "image/transfer.h"
#include "net/file_worker.h"
#include "net/path_stall.h"
#include "protocol/drain/move_group.h"
#include "protocol/move/orders.h"
#include "protocol/move/precopy_time.h"
#include "protocol/move/source.h"

namespace ferry::agent {

// What the moves of a MoveGroup share if their ranks see the same local files.
struct LocalTransfer {
  enum class Step : std::uint8_t { idle, sending_ahead, sent_ahead, capturing, captured };

  StorePtr store;
  std::shared_ptr<image::LocalFiles> files;
  std::set<Rank> ranks;    // whose destination needs the copy; all are inseparable
  std::set<Rank> exited;   // before the latest pass began
  Step step = Step::idle;  // never goes back
};

class Outgoing final : public Driver<move::Source, Pauses::skip> {
 public:
  Outgoing(MoveContext& move_context, move::Source::Plan plan, AcceptedLosses accepted,
           fence::NodeList node_list, std::shared_ptr<protocol::drain::MoveGroup> group);
  ~Outgoing() override;

  void proceed();
  void keep_waiting();
  void cut_precopy_short() {
    worker_state_->precopy_progress.cut_short = true;
    meter_->yielding = false;
  }
  void measure_link(std::uint64_t bytes_max);
  void start_twin(const move::TwinPlan& plan);
  void end_replay(const move::ReplayLimits& limits);
  void abort(std::string reason, move::RetryPolicy retry_policy);
  void abort_for_exit();
  void on_rank_change();

  // Tells the group how far this move is, and takes the next step if the group allows it now. Must
  // follow every MoveContext::on_change.
  void follow_group();

  void on_receipt(const move::SignalReceipt& receipt);
  void on_locks_shared(move::MoveId id);

  // Whether the move is over, the source's copy is gone if it was given up, and its late signals
  // are forwarded.
  bool finished() const;
  bool has_flushed() const { return flush_sent_; }
  bool found_child() const { return found_child_; }  // the move was refused for a child process
  move::Outcome outcome() const;

  Rank rank() const { return machine().plan().rank; }
  protocol::MoveReport report() const { return machine().report(); }
  move::RankProgress progress() const;
  std::optional<move::PrecopyState> precopy_state() const;  // until the flush
  move::RankProfile profile() const;                        // after the pre-copy
  move::TwinProgress twin_progress() const;
  std::optional<double> link_bytes_per_second() const { return link_bytes_per_second_; }

 private:
  using Source = move::Source;
  using GroupStep = protocol::drain::MoveGroup::Step;
  using MtuDetector = LinkBroker::MtuDetector;

  // What the worker's thread uses. The loop touches it only between the worker's tasks, except to
  // cancel the streams and for the atomic members.
  struct WorkerState {
    Lifetime lifetime;
    std::shared_ptr<image::Process> process;
    AcceptedLosses accepted;
    std::shared_ptr<image::Checkpointer> checkpointer;
    image::Manifest manifest;
    image::SharedFiles shared_files;
    std::counting_semaphore<> may_release_locks{0};
    std::atomic<bool> are_files_accepted = false;
    image::PrecopyProgress precopy_progress;
    image::ReplayProgress replay_progress;
    std::vector<std::unique_ptr<Stream>> streams;  // state_streams_max at most
  };

  void perform(Action& action) override;
  void on_rest() override;
  std::string_view hold_point_before(const Action& action) const override;
  std::string describe_parties() const override;

  void act(const move::Send& send);
  void act(Source::Inspect);
  void act(Source::OpenHeartbeat open);
  void act(Source::ConnectProbe);
  void act(Source::ProbeCooldown probe_cooldown) {
    move_context_.probe_cooldown_until = probe_cooldown.until;
  }
  void act(Source::OpenStreams open);
  void act(Source::Precopy);
  void act(Source::Replay);
  void act(Source::Flush);
  void act(Source::Freeze);
  void act(Source::Copy);
  void act(Source::ResumeAtSource);
  void act(Source::KillSourceCopy);
  void act(Source::Locate);

  RankCounters read_counters() const;
  void forward_log();
  void report_inspection();
  void announce_unlock();
  Result<move::MemoryNeeds> reserve_memory();
  std::uint64_t unreserved_memory_bytes() const;
  void check_files(const net::Task& on_cleared);
  void check_frozen_files();
  void stop();
  void capture();
  void send_agent_state();
  std::vector<image::NeighbourRank> neighbours() const;
  std::shared_ptr<LocalTransfer> find_local_transfer() const;
  void join_local_transfer();
  void pass_local_files(LocalTransfer::Step done, net::Task then);
  void fail_local_pass(const Error& error);
  void follow_local_transfer();
  void remove_left_store();
  void send_state();
  std::shared_ptr<image::GroupMemoryDeparture> find_group_memory() const;
  void tie_sharing_ranks();
  Result<> check_no_holder_stays() const;
  void report_to_group();
  void wait_for_group(GroupStep step);
  void await_companions_if_sent();
  void open_state_streams(const net::Paths& paths, std::size_t count_max);
  void watch_paths(const net::Paths& paths);
  void open_stream(StreamPlace place, const net::Path& path,
                   std::function<void(std::unique_ptr<Stream>)> use, int dials = 1);
  void abort_for_stream(std::string reason, move::RetryPolicy retry_policy);
  bool doubts_other_paths() const;
  void close_streams();
  void watch_copy();
  bool abort_on_blackhole(MtuDetector::CopySample sample);
  bool has_rank_exited() const;
  bool rank_has_mpi() const;
  void fail_copy(const Error& error);
  void await_explanation(const Error& error);
  void thaw_beside_hang(const Error& hang);
  void finish_resume();
  void let_run_here();
  void refuse(const Error& obstacle);
  void forward(Bytes signals);
  void lose_destination(const Error& error);

  MoveContext& move_context_;
  MoveLog log_;
  std::shared_ptr<WorkerState> worker_state_ = std::make_shared<WorkerState>();
  std::weak_ptr<image::Checkpointer> checkpointer_;
  SharedFileCheck file_check_;
  std::shared_ptr<protocol::drain::MoveGroup> group_;
  std::optional<GroupStep> awaited_step_;  // this move does nothing until its companions reach it
  std::shared_ptr<image::GroupMemoryDeparture> group_memory_;
  std::shared_ptr<LocalTransfer> local_;
  std::optional<std::pair<LocalTransfer::Step, net::Task>> after_local_pass_;
  std::set<Rank> companions_;  // fixed once the rank is packed
  bool files_cleared_ = false;
  bool state_sent_ = false;
  AgentRankState agent_state_;
  std::shared_ptr<Meter> meter_ = std::make_shared<Meter>();
  std::uint64_t memory_bytes_ = 0;
  std::uint64_t reserved_bytes_ = 0;  // for this agent to copy it
  Instant precopy_began_;
  RankCounters first_counters_ = read_counters();
  std::optional<double> link_bytes_per_second_;
  std::optional<move::TwinPlan> twin_plan_;
  bool is_twin_starting_ = false;
  std::uint32_t tree_messages_ = 0;
  move::VoterId destination_voter_id_;
  std::vector<net::Pending> dials_;
  net::Pending connect_probe_;
  std::optional<MoveHeartbeat> heartbeat_;
  net::Pending path_search_;
  std::map<std::string, net::PathStall> other_paths_;  // by ip: the state's, but for the listed one
  bool has_lost_stream_ = false;  // a state stream, and that has ended the move
  net::Timer path_timer_;
  net::Timer copy_timer_;
  MtuDetector::Copy mtu_state_;
  // Set only if the copy failed here, while its streams were whole.
  std::optional<std::pair<std::string, move::RetryPolicy>> own_copy_failure_;
  const bool began_with_mpi_ = rank_has_mpi();
  bool flush_sent_ = false;
  bool resumed_here_ = false;
  bool output_packed_ = false;
  bool copy_dying_ = false;
  net::Timer removal_timer_{move_context_.context.loop};
  bool lost_late_signals_ = false;
  bool found_child_ = false;
  std::optional<LateSignalSender> late_signals_;
  Tree::SignalLog signals_seen_;
  std::shared_ptr<Outgoing*> alive_ = std::make_shared<Outgoing*>(this);
  net::Timer hang_timer_;
  std::optional<net::Worker> thaw_worker_;  // only if worker_ hangs
  net::FileWorker worker_;
};

// Whether the ranks here leave a CPU for the work of their moves.
bool has_spare_cpus(const MoveContext& move_context);

}  // namespace ferry::agent
