#include "agent/moves/drain_driver.h"

#include "agent/home/store_log.h"
#include "agent/memory/memory.h"
#include "agent/moves/gpu_cargo.h"
#include "agent/moves/rank_profile.h"
#include "agent/moves/source/cpu_share.h"
#include "base/log.h"

namespace ferry::agent {

DrainDriver::DrainDriver(MoveContext& move_context, HandoverDriver& handover,
                         std::optional<std::vector<Rank>> ranks, const move::MoveOptions& options)
    : Driver(move_context.context.loop, move_context.context.spec, move_context.context.self,
             std::move(ranks), options, Clock::now()),
      move_context_(move_context),
      handover_(handover),
      is_dry_run_(options.dry_run) {
  move_context_.memory.begin_order();
}

void DrainDriver::add_client(std::shared_ptr<Client> client) {
  std::erase_if(clients_, [](const auto& old) { return old->is_gone() && !old->can_come_back; });
  clients_.push_back(std::move(client));
}

void DrainDriver::amend(const move::MoveOptions& options) {
  machine_.amend(options, Clock::now());
  run();
}

void DrainDriver::cancel(const std::string& reason) {
  machine_.cancel(reason);
  run();
  move_context_.on_change();
}

void DrainDriver::on_job_end() {
  machine_.on_job_end();
  run();
  move_context_.on_change();
}

void DrainDriver::serve_recall(NodeId caller, const drain::Recall& recall, net::Task on_end) {
  machine_.serve_recall(recall);
  answer_recall_ = [=, this](const move::Completion& end) {
    on_end();
    const drain::RecallMessage answer = drain::RecallEnded{recall.ranks, end.failure, end.outcomes};
    move_context_.context.mesh.send(caller, net::Topic::recall, answer);
  };
}

bool DrainDriver::has_got_far() const {
  std::uint64_t sent_bytes = 0;
  std::uint64_t memory_bytes = 0;
  for (const OutgoingTransfer& transfer : transfers_) {
    for (const auto& [rank, leaving] : transfer.ranks()) {
      sent_bytes += leaving.progress().bytes_sent;
      memory_bytes += leaving.memory_bytes();
    }
  }
  return sent_bytes > memory_bytes / 8;
}

void DrainDriver::on_cluster_view(const move::ClusterView& cluster_view) {
  machine_.on_cluster_view(cluster_view, sample(), Clock::now());
  run();
  move_context_.on_change();
}

void DrainDriver::on_placement(const protocol::placement::Placement& answer) {
  machine_.on_placement(answer, move_context_.messages_to_root(), sample(), Clock::now());
  run();
  move_context_.on_change();
}

void DrainDriver::on_recall_ended(NodeId from, const drain::RecallEnded& answer) {
  machine_.on_recall_ended(from, answer);
  move_context_.on_change();
}

void DrainDriver::on_gate_held() {
  machine_.on_gate_held();
  move_context_.on_change();
}

bool DrainDriver::advance() {
  for (OutgoingTransfer& transfer : transfers_) {
    for (auto& [outcome, found_child] : transfer.take_attempts()) {
      machine_.on_move_ended(std::move(outcome), found_child, move_context_.context.mesh.heard_at(),
                             Clock::now());
    }
  }
  transfers_.remove_if(std::mem_fn(&OutgoingTransfer::finished));
  const drain::NodeState node = sample();
  follow_pace(node);
  machine_.advance(node, Clock::now());
  run();
  return machine_.done();
}

void DrainDriver::follow_pace(const drain::NodeState& node) {
  if (!machine_.wants_pace(node)) return pace_sampler_.reset();
  if (pace_sampler_) return;
  pace_sampler_.emplace(move_context_, [this](drain::PaceSample clocks) {
    machine_.on_pace(std::move(clocks), move_context_.clocks_at_rest);
    move_context_.on_change();
  });
}

void DrainDriver::tick_machine(Instant now) {
  // A cluster view can be a heartbeat old, and may lack a drain that has just begun.
  constexpr std::uint32_t views_max = 10;
  if (is_drain() && move_context_.views_with_closed_hosts >= views_max &&
      !machine_.is_before_deadline(now)) {
    move_context_.views_with_closed_hosts = 0;
    machine_.cancel("every node that runs a rank is closed (undrain one), so the drain gave up");
  }
  machine_.tick(sample(), now);
  move_context_.on_change();
}

drain::NodeState DrainDriver::sample() const {
  drain::NodeState node{.sees_every_rank = move_context_.tree.sees_every_rank()};
  for (const protocol::RankReport& report : move_context_.ranks.reports()) {
    if (!report.exited) node.running[report.rank] = report;
    if (move_context_.gates.is_closed(report.rank)) node.parted.insert(report.rank);
    if (move_context_.partings.awaits_group(report.rank)) node.awaiting_group.insert(report.rank);
    node.has_exited_ranks |= report.exited;
  }
  node.arriving = move_context_.arriving_ranks();
  node.is_rolled = move_context_.is_rolled;
  for (const auto& [rank, transfer] : move_context_.leaving)
    node.leaving[rank] = transfer->state_of(rank);
  node.local_files = move_context_.local_files;
  node.local_files.file_work += gpu_cargo(move_context_).file_work;
  node.link_limit = link_limit_;
  node.known_link_bytes_per_second = move_context_.link_bytes_per_second;
  node.known_slowdown = move_context_.slowdown;
  node.memory_bytes = [this](Rank rank) {
    const auto process = move_context_.ranks.process(rank);
    return private_memory_bytes(move_context_.ranks.find(rank)->pid) +
           (process
                ? process->group_memory()->size().share_bytes + image::gpu::use_of(*process).bytes
                : 0);
  };
  node.profile = [this](Rank rank) { return transfer_of(rank).profile_of(rank); };
  node.free_memory_bytes = [this] { return move_context_.memory.meter().spare_bytes(); };
  node.contents = [this](Rank rank) { return move_context_.memory.contents_of(rank); };
  node.cpus = usable_cpu_count();
  node.has_spare_cpus = [this] { return has_spare_cpus(move_context_); };
  node.can_raise_cpu_share = CpuShare::can_be_raised();
  return node;
}

void DrainDriver::perform(Action& action) {
  std::visit([this](auto& kind) { act(kind); }, action);
}

// The root may be drained too, and its successor knows the moves only from the reports.
void DrainDriver::act(drain::RequestPlacement& question) {
  const std::uint64_t serial = ++move_context_.placements_asked;
  question.request.ticket = {move_context_.context.incarnation, serial};
  move_context_.tree.request_placement(
      question.request, [&context = move_context_, alive = std::weak_ptr(alive_),
                         serial](const protocol::placement::Placement& answer) {
        if (const auto self = alive.lock()) (*self)->on_placement(answer);
        context.placements_taken = std::max(context.placements_taken, serial);
        if (!answer.placed.empty() && context.cordon != protocol::Cordon::open)
          context.tree.report_now();
      });
}

void DrainDriver::act(drain::AskForStall question) {
  move_context_.tree.ask_for_stall(question.stall, [alive = std::weak_ptr(alive_),
                                                    question](protocol::StallReadiness readiness) {
    const auto self = alive.lock();
    if (!self) return;
    (*self)->machine_.on_stall_answer(question.stall, readiness);
    (*self)->move_context_.on_change();
  });
}

void DrainDriver::act(drain::StartTransfer& start) {
  move_context_.declared_by_order = start.declared;
  start.plan.id = move_context_.issue_voter_id();
  start.plan.probe_cooldown_until = move_context_.probe_cooldown_until;
  const auto& open = move_context_.outgoing;
  start.plan.oldest_open = (open.empty() ? start.plan.id : open.begin()->first).serial;
  transfers_.emplace_back(move_context_, std::move(start));
}

void DrainDriver::act(drain::SteerMove steer) {
  using enum drain::SteerMove::Kind;
  OutgoingTransfer& transfer = transfer_of(steer.rank);
  if (steer.kind == cut_precopy_short) return transfer.find(steer.rank)->cut_precopy_short();
  if (steer.kind == cut_cargo_short) return transfer.cut_cargo_short();
  transfer.feed([kind = steer.kind, rank = steer.rank](Source& source, Instant now) {
    if (kind == release) source.release(rank, now);
    if (kind == allow_precopy || kind == skip_precopy)
      source.choose_method(kind == allow_precopy, now);
    if (kind == keep_waiting) source.keep_waiting(now);
    if (kind == freeze) source.proceed(now);
  });
}

void DrainDriver::act(drain::ProbePath probe) {
  probes_.erase(probe.node);
  probes_.try_emplace(probe.node, move_context_.context, move_context_.link_broker.paths(),
                      move_context_.throttle, probe.node, probe.bytes_max,
                      [this, node = probe.node](std::optional<drain::PathRate> found) {
                        machine_.on_probe(node, found);
                        move_context_.on_change();
                      });
}

void DrainDriver::act(const drain::AbortMove& abort) {
  transfer_of(abort.rank).feed([abort](Source& source, Instant now) {
    source.drop(abort.rank, {abort.reason, abort.retry_policy}, now);
  });
}

void DrainDriver::act(drain::RenewForkGate gate) {
  if (move_context_.ranks.backlog(gate.rank) == 0)
    move_context_.ranks.tell(gate.rank, protocol::CloseForkGate{gate.lease});
}

void DrainDriver::act(const drain::ReportProgress& report) {
  move::Progress progress{.waiting_for = report.waiting_for, .why_late = why_late_};
  for (const OutgoingTransfer& transfer : transfers_) {
    for (const auto& [rank, leaving] : transfer.ranks())
      progress.moves.push_back(leaving.progress());
  }
  for (const auto& client : clients_) client->tell(progress);
}

void DrainDriver::act(const drain::AdvanceHandover& advance) {
  move_context_.declared_by_order = advance.declared;
  if (!is_drain() && !trial_) trial_.emplace(move_context_);
  Result<std::string> waiting_for =
      trial_ ? trial_->advance({advance.accepted})
             : handover_.advance(!listeners_.empty(), {advance.accepted});
  if (!waiting_for) return machine_.on_handover_failed(waiting_for.error().message, sample());
  machine_.on_handover(std::move(*waiting_for), sample());
}

void DrainDriver::act(const drain::WarnOfLateness& warning) {
  why_late_ = move_context_.late_warning.warn(warning.reason, warning.signal);
}

void DrainDriver::act(const drain::CloseGate& close) {
  OutgoingTransfer& first = transfer_of(close.ranks.front());
  const LocalFilesCargo& cargo = first.local_files_of(close.ranks.front());
  const auto answer = [this](const std::string& failure) {
    machine_.on_gate_closed(failure);
    move_context_.on_change();
  };
  if (cargo.owners() != close.ranks) return answer("the ranks have several copies of local files");
  gated_ = close.ranks;
  needless_copy_ = cargo.describe_copy(home::StoreStage::obsolete);
  const auto on_closed = [=, this, alive = std::weak_ptr(alive_),
                          files = cargo.files()](const Result<>& closed) {
    if (alive.expired() || machine_.cancelled()) return;
    if (!closed) return answer(closed.error().message);
    if (std::ranges::any_of(gated_, std::bind_front(&Gates::is_holding, &move_context_.gates))) {
      move_context_.partings.end(gated_);
      return answer("a rank keeps using local files");
    }
    move_context_.partings.begin(gated_, files);
    for (const Rank rank : gated_) {
      move_context_.gates.await_hold(rank, [this, alive] {
        if (!alive.expired()) on_gate_held();
      });
    }
    answer("");
  };
  move_context_.gates.close(gated_, first.machine().move().destination_disks(),
                            cargo.files()->declared(), close.may_be_slow, on_closed);
}

void DrainDriver::act(drain::OpenGate open) {
  move_context_.partings.end(gated_, open.is_still_parted);
  if (open.is_still_parted) {
    move_context_.tree.record(
        Note{Note::Kind::parted,
             "the job ends while waves have parted this node's ranks, so they "
             "can write local files, but cannot rename or remove any",
             true});
  }
  if (!open.is_copy_needless) return;
  move_context_.context.store_log->note({needless_copy_});
  move_context_.on_copy_given_up(needless_copy_.copy);
}

void DrainDriver::act(const drain::SendRecall& send) {
  move_context_.context.mesh.send(send.to, net::Topic::recall, drain::RecallMessage(send.recall));
}

void DrainDriver::act(const drain::StopJob& stop) {
  if (move_context_.tree.signals().stopped_by()) return;  // its ranks can move after SIGCONT
  move_context_.tree.stop_job(
      {protocol::exit_stopped_by_ferry,
       fmt::format("a drain in waves has parted the ranks of node {}, which wait for their local "
                   "files and can move neither on nor back: {}",
                   move_context_.name_of(move_context_.context.self), stop.reason)});
}

void DrainDriver::act(const drain::Log& log) {
  if (is_logged(log.level))
    write_log_line(log.level, (is_drain() ? "drain: " : "move: ") + log.line);
}

void DrainDriver::act(const drain::Complete& complete) {
  const auto tell_clients = [clients = clients_, completion = complete.completion] {
    for (const auto& client : clients) client->tell(completion);
  };
  // The root keeps room for the moves that it has last heard of. It has confirmed the last report
  // of a drained node already, but not a hold that was set since.
  const bool has_news =
      (move_context_.cordon != protocol::Cordon::drained || began_drained_) && !is_dry_run_;
  has_news ? move_context_.tree.when_root_knows(tell_clients) : tell_clients();
  if (is_dry_run_) move_context_.tree.report_now();
  if (is_drain() && !complete.summary.empty()) {
    const bool unheard = std::ranges::all_of(clients_, &Client::is_gone);
    move_context_.tree.record(Note{Note::Kind::drain_failed, complete.summary, unheard});
  }
  for (const OnEnd& on_end : listeners_) on_end(complete.summary);
  if (answer_recall_) answer_recall_({complete.summary, complete.completion.outcomes});
}

}  // namespace ferry::agent
