// Carries out what a drain::DrainTask decides. It lives in the agent, so it outlasts its command.
#pragma once

#include <list>

#include "agent/driver.h"
#include "agent/moves/client.h"
#include "agent/moves/exited_files_trial.h"
#include "agent/moves/handover_driver.h"
#include "agent/moves/pace_sampler.h"
#include "agent/moves/path_probes.h"
#include "agent/moves/source/outgoing_transfer.h"
#include "protocol/drain/task.h"

namespace ferry::agent {

class DrainDriver final : public Driver<drain::DrainTask> {
 public:
  using OnEnd = std::function<void(const std::string& failure)>;

  DrainDriver(MoveContext& move_context, HandoverDriver& handover,
              std::optional<std::vector<Rank>> ranks, const move::MoveOptions& options);

  void add_client(std::shared_ptr<Client> client);
  void add_listener(OnEnd on_end) { listeners_.push_back(std::move(on_end)); }
  void amend(const move::MoveOptions& options);
  void cancel(const std::string& reason);
  void on_job_end();
  void serve_recall(NodeId caller, const drain::Recall& recall, net::Task on_end);
  void on_cluster_view(const move::ClusterView& cluster_view);
  void on_recall_ended(NodeId from, const drain::RecallEnded& answer);
  void on_gate_held();
  bool advance();  // true once the task is over

  bool is_drain() const { return machine_.is_drain(); }
  bool is_move() const { return !is_drain() && !is_dry_run_; }
  bool has_got_far() const;  // whether a new start would waste much of a copy
  bool is_before_deadline() const { return machine_.is_before_deadline(Clock::now()); }
  std::uint32_t stalls_ready() const { return machine_.stalls_ready(); }
  bool cancelled() const { return machine_.is_ending(); }
  std::uint64_t bytes_per_second() const { return machine_.bytes_per_second(); }

 private:
  drain::NodeState sample() const;
  OutgoingTransfer& transfer_of(Rank rank) const { return *move_context_.leaving.at(rank); }
  RankReplay& replay_of(Rank rank) const { return transfer_of(rank).find(rank)->replay(); }
  void tick_machine(Instant now) override;
  void perform(Action& action) override;
  void follow_pace(const drain::NodeState& node);
  void on_placement(const protocol::placement::Placement& answer);
  void act(drain::RequestPlacement& question);
  void act(drain::AskForStall question);
  void act(drain::StartTransfer& start);
  void act(drain::SteerMove steer);
  void act(drain::MeasureLink order) {
    replay_of(order.rank).measure_link(order.bytes_max, order.time_max);
  }
  void act(drain::ProbePath probe);
  void act(const drain::StartTwin& order) { replay_of(order.rank).plan(order.plan); }
  void act(const drain::EndReplay& order) { replay_of(order.rank).end(order.limits); }
  void act(const drain::AbortMove& abort);
  void act(drain::RenewForkGate gate);
  void act(const drain::RecordOutcome& record) { move_context_.tree.record(record.outcome); }
  void act(const drain::ReportProgress& report);
  void act(const drain::AdvanceHandover& advance);
  void act(const drain::WarnOfLateness& warning);
  void act(const drain::CloseGate& close);
  void act(drain::OpenGate open);
  void act(const drain::StopJob& stop);
  void act(const drain::SendRecall& send);
  void act(const drain::Log& log);
  void act(const drain::Complete& complete);

  MoveContext& move_context_;
  HandoverDriver& handover_;
  const bool is_dry_run_;
  bool began_drained_ = move_context_.cordon == protocol::Cordon::drained;
  std::optional<ExitedFilesTrial> trial_;  // takes its place in a dry run
  std::vector<std::shared_ptr<Client>> clients_;
  std::vector<OnEnd> listeners_;
  std::function<void(const move::Completion&)> answer_recall_;
  std::string why_late_;  // as in move::Progress
  std::list<OutgoingTransfer> transfers_;
  std::vector<Rank> gated_;                   // by the last CloseGate
  protocol::home::StoreEntry needless_copy_;  // for the log, if they all stay after all
  std::map<NodeId, PathProbe> probes_;        // the latest to each node
  std::optional<PaceSampler> pace_sampler_;   // while the machine wants samples
  const double link_limit_ = interface_bytes_per_second();
  std::shared_ptr<DrainDriver*> alive_ = std::make_shared<DrainDriver*>(this);
};

}  // namespace ferry::agent
