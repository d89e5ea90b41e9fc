// What the decisions of a DrainTask and of the Handover do.
#include "base/overloaded.h"
#include "base/timeouts/moves.h"
#include "protocol/group.h"
#include "simulator/agent.h"

namespace ferry::simulator {

using namespace protocol;

void Moves::drain(const move::MoveOptions& options, Task done) {
  if (cordon_ != Cordon::open) return;
  stage_.trace("node {} is to be drained", agent_.self);
  cordon_ = Cordon::draining;
  witness_.retire(stage_.now());
  for (auto& [id, move] : incoming_)
    move.machine.abort({"it is being drained", move::RetryPolicy::undrain}, stage_.now());
  agent_.tree.report_now(stage_.now());
  on_drained_ = std::move(done);
  stuck_in_drain_.clear();
  order(std::nullopt, options);
}

void Moves::order(std::optional<std::vector<Rank>> ranks, const move::MoveOptions& options) {
  tasks_.push_back(std::make_shared<DrainTask>(cluster_.scenario.spec, agent_.self,
                                               std::move(ranks), options, stage_.now()));
}

// A later notice joins the drain that is under way.
void Moves::give_notice(Duration deadline) {
  for (const auto& task : tasks_) {
    if (task->is_drain() && !task->is_ending()) task->amend({.deadline = deadline}, stage_.now());
  }
}

void Moves::undrain() {
  if (!std::exchange(on_drained_, nullptr)) return;
  stage_.trace("node {} is opened again", agent_.self);
  for (const auto& task : tasks_) {
    if (task->is_drain()) task->cancel(undrained);
  }
  cordon_ = Cordon::open;
  witness_.rejoin();
  sending_exited_rank_.reset();
  if (handover_.undo()) {
    ++stage_.tally["handovers undone"];
    agent_.tree.rejoin(stage_.now());
    agent_.link_broker.router.rejoin();
  }
  agent_.tree.report_now(stage_.now());
}

drain::NodeState Moves::sample() const {
  drain::NodeState node{.sees_every_rank = agent_.tree.sees_every_rank()};
  for (const auto& [rank, resident] : agent_.residents) {
    if (!resident.report.exited) node.running[rank] = resident.report;
    if (is_gated(rank)) node.parted.insert(rank);
    if (awaits_group(rank)) node.awaiting_group.insert(rank);
  }
  for (const auto& [id, move] : incoming_) {
    for (const Rank rank : move.machine.listed_ranks()) {
      if (!move.adopted.contains(rank)) node.arriving.insert(rank);
    }
  }
  for (const auto& [id, move] : outgoing_) {
    for (const auto& [rank, leaving] : move.ranks) {
      drain::NodeState::Move& state = node.leaving[rank] = drain::state_of(move.machine, rank);
      state.flushed = leaving.flush_sent;
      if (state.precopying || state.can_freeze) state.precopy = leaving.precopy;
      state.twin = leaving.twin;
      state.link_bytes_per_second = leaving.link_bytes_per_second;
      state.memory_bytes = leaving.memory_bytes;
      state.needs_local_files =
          cluster_.scenario.disks_of(agent_.self) != cluster_.scenario.disks_of(state.destination);
    }
  }
  node.memory_bytes = [this](Rank rank) { return cluster_.process(rank).exited() ? 0 : 1; };
  node.profile = [this](Rank) {
    const std::uint64_t dirty_bytes = stage_.dice.one_of<std::uint64_t>({0, 0, 200'000'000});
    return move::RankProfile{.dirty_bytes = dirty_bytes,
                             .snapshot_bytes = dirty_bytes,
                             .slack = stage_.dice.one_of({0.0, 0.3})};
  };
  node.free_memory_bytes = [this] { return stage_.dice.percent(10) ? 0 : std::uint64_t{1} << 40; };
  node.cpus = 64;
  node.has_spare_cpus = [this] { return slowdown_.value_or(0) == 0; };
  node.known_link_bytes_per_second = 1e9;
  return node;
}

drain::PaceSample Moves::sample_pace() {
  if (!slowdown_) {
    const bool is_slow = stage_.dice.percent(cluster_.scenario.slow_node_percent);
    slowdown_ = is_slow ? stage_.dice.one_of({0.3, 0.75}) : 0;
  }
  const Duration uptime = stage_.now().time_since_epoch();
  const Duration queued = from_seconds(*slowdown_ * to_seconds(uptime));
  drain::PaceSample sample{.at = stage_.now(), .cpus = 64};
  for (const auto& [rank, resident] : agent_.residents)
    sample.ranks[rank] = {queued, uptime - queued};
  return sample;
}

// Returns whether it did more than wait.
bool Moves::serve(const std::shared_ptr<DrainTask>& task) {
  bool acted = false;
  for (drain::Action& action : task->take_actions()) {
    acted |= !std::holds_alternative<drain::AdvanceHandover>(action);
    std::visit(
        Overloaded{
            [&](drain::RequestPlacement& question) { request_placement(task, question.request); },
            [&](drain::AskForStall question) { ask_for_stall(task, question.stall); },
            [&](drain::StartTransfer& start) { start_for(task, std::move(start)); },
            [&](drain::SteerMove order) { steer(order); },
            [&](drain::MeasureLink order) {
              work(transfer_of(order.rank), order.rank,
                   [order](Outgoing& it) { it.ranks.at(order.rank).link_bytes_per_second = 1e9; });
            },
            [](const drain::WarnOfLateness&) {},
            [&](drain::ProbePath probe) { probe_path(task, probe.node); },
            [&](drain::StartTwin& order) { start_twin(order.rank); },
            [&](drain::EndReplay& order) {
              transfer_of(order.rank).ranks.at(order.rank).replay_is_over = true;
            },
            [&](drain::AbortMove& abort) {
              transfer_of(abort.rank)
                  .machine.drop(abort.rank, {abort.reason, abort.retry_policy}, stage_.now());
            },
            [&](drain::CloseGate& close) { close_gate(task, close.ranks); },
            [&](drain::OpenGate) { open_gate(gates_.extract(task.get()).mapped()); },
            [&](drain::SendRecall& send) {
              cluster_.post(agent_, send.to, drain::RecallMessage(send.recall));
            },
            [&](drain::AdvanceHandover) { acted |= hand_over(task); },
            [&](drain::Log& log) { stage_.trace("node {}: {}", agent_.self, log.line); },
            [&](drain::Complete& complete) { on_complete(*task, complete.completion); },
            [](auto&) {},
        },
        action);
  }
  return acted;
}

void Moves::request_placement(const std::shared_ptr<DrainTask>& task, placement::Request request) {
  const std::uint64_t serial = ++placements_asked_;
  request.ticket = {agent_.incarnation, serial};
  agent_.request_placement(
      request, [this, serial, asker = std::weak_ptr(task)](const placement::Placement& answer) {
        if (const auto alive = asker.lock()) {
          alive->on_placement(answer, 0, sample(), stage_.now());
          serve(alive);
        }
        placements_taken_ = std::max(placements_taken_, serial);
        if (!answer.placed.empty() && cordon_ != Cordon::open) agent_.tree.report_now(stage_.now());
      });
}

void Moves::ask_for_stall(const std::shared_ptr<DrainTask>& task, std::uint32_t stall) {
  agent_.ask_for_stall(stall, [this, stall, asker = std::weak_ptr(task)](StallReadiness readiness) {
    if (readiness == StallReadiness::all_are_ready)
      ++stage_.tally["stalls shared by several drains"];
    if (const auto alive = asker.lock()) alive->on_stall_answer(stall, readiness);
  });
}

// Some paths are slow, the same for a whole run.
void Moves::probe_path(const std::shared_ptr<DrainTask>& task, NodeId node) {
  ++stage_.tally["paths probed"];
  Network& network = cluster_.network;
  const bool passes = cluster_.agent(node) != nullptr && network.passes(agent_.self, node) &&
                      network.passes(node, agent_.self);
  const auto [rate, is_new] = path_rates_.try_emplace(node, 1e9);
  if (is_new && stage_.dice.percent(cluster_.scenario.slow_path_percent)) rate->second = 1e6;
  agent_.later(passes ? work_time() : timeouts::path_probe_dial,
               [node, found = passes ? std::optional(drain::PathRate{rate->second}) : std::nullopt,
                asker = std::weak_ptr(task)] {
                 if (const auto alive = asker.lock()) alive->on_probe(node, found);
               });
}

void Moves::start_for(const std::shared_ptr<DrainTask>& task, drain::StartTransfer start) {
  std::erase(start.plan.witnesses, launcher_node);  // there is none here
  Outgoing& transfer = launch(std::move(start.plan), std::move(start.groups));
  transfer.task = task;
  for (const std::vector<Rank>& tied : start.ties) transfer.machine.tie(tied);
  stage_.tally["waves"] += transfer.machine.plan().is_wave ? 1 : 0;
  for (auto& [rank, leaving] : transfer.ranks) {
    if (task->is_drain()) stuck_in_drain_.erase(rank);
    leaving.memory_bytes = stage_.dice.one_of<std::uint64_t>({1, 200'000'000});
  }
  const Scenario& scenario = cluster_.scenario;
  if (scenario.disks_of(agent_.self) != scenario.disks_of(transfer.machine.plan().destination))
    watch_groups(transfer);
}

// For a transfer to other disks: each group must be in it whole, and must not be parted, unless it
// is behind a gate.
void Moves::watch_groups(const Outgoing& transfer) {
  const JobSpec& spec = cluster_.scenario.spec;
  std::map<GroupId, std::shared_ptr<Cluster::GroupFate>> fates;
  for (const auto& [rank, leaving] : transfer.ranks) {
    if (is_gated(rank)) continue;
    auto& fate = fates[group_of(spec, rank)];
    if (!fate) fate = std::make_shared<Cluster::GroupFate>();
    cluster_.open_moves.at({transfer.machine.plan().id, rank}).group_fate = fate;
  }
  for (const auto& [other, resident] : agent_.residents) {
    require(resident.report.exited || transfer.ranks.contains(other) ||
                !fates.contains(group_of(spec, other)),
            "a group leaves for other disks without its rank {}", other);
  }
}

void Moves::start_twin(Rank rank) {
  using enum move::TwinProgress::Stage;
  Outgoing& move = transfer_of(rank);
  for (const auto& [id, other] : outgoing_) {
    for (const auto& [each, leaving] : other.ranks) {
      require(
          other.task != move.task || !other.machine.goes(each) || leaving.twin.stage != starting,
          "two snapshots of one order share the link");
    }
  }
  Leaving& leaving = move.ranks.at(rank);
  require(leaving.twin.stage == none && !leaving.flush_sent, "rank {} gets a twin out of turn",
          rank);
  require(!move.machine.plan().dry_run, "a dry run takes a snapshot of rank {}", rank);
  require(std::ranges::none_of(harmed_by_twins_,
                               [&](const auto& entry) {
                                 return entry.first == rank && entry.second.lock() == move.task;
                               }),
          "rank {} gets another twin, although one has spoilt its move", rank);
  leaving.twin.stage = starting;
  move.machine.replay(rank, stage_.now());
}

void Moves::steer(drain::SteerMove order) {
  using enum drain::SteerMove::Kind;
  Outgoing& move = transfer_of(order.rank);
  if (order.kind == release) return move.machine.release(order.rank, stage_.now());
  if (order.kind == skip_precopy) ++stage_.tally["pre-copies skipped"];
  if (order.kind == allow_precopy || order.kind == skip_precopy)
    return move.machine.choose_method(order.kind == allow_precopy, stage_.now());
  if (order.kind == keep_waiting) return move.machine.keep_waiting(stage_.now());
  if (order.kind == cut_cargo_short) {
    ++stage_.tally["passes of files cut short"];
    return require(!move.machine.plan().precopies, "a pre-copy follows a part of the files");
  }
  if (order.kind == cut_precopy_short)
    return move.machine.on_done({Source::Step::precopy, order.rank}, stage_.now());
  if (move.machine.plan().is_wave) {
    check_wave_freezes_alone(move);
    return move.machine.proceed(stage_.now());
  }
  for (const auto& [id, other] : outgoing_) {
    require(other.task != move.task ||
                !(other.machine.move().preparing() || other.machine.move().replaying()),
            "rank {} freezes while rank {} of the same order is being prepared", order.rank,
            other.ranks.begin()->first);
  }
  for (const Rank stuck : stuck_in_drain_) {
    require(!move.task->is_drain() || !sample().running.contains(stuck),
            "a drain freezes rank {}, though rank {} may have to stay", order.rank, stuck);
  }
  move.machine.proceed(stage_.now());
}

bool Moves::hand_over(const std::shared_ptr<DrainTask>& task) {
  auto [waiting_for, send, retire, failure] = handover_.advance(sample_duties());
  if (send) send_exited_rank(*send);
  if (retire) {
    cordon_ = Cordon::drained;
    sending_exited_rank_.reset();
    agent_.link_broker.router.retire();
    agent_.tree.retire(stage_.now());
  }
  task->on_handover(std::move(waiting_for), sample());
  return serve(task) || send || retire;
}

drain::Duties Moves::sample_duties() const {
  drain::Duties duties{.witnesses_a_vote = !witness_.idle(),
                       .close_to_job_exit = agent_.tree.is_close_to_job_exit(),
                       .sending_exited_rank = sending_exited_rank_ != nullptr};
  if (!outgoing_.empty()) duties.leaving = outgoing_.begin()->second.ranks.begin()->first;
  for (const auto& [id, move] : incoming_) {
    for (const Rank rank : move.machine.listed_ranks()) {
      if (!move.adopted.contains(rank))
        duties.arrivals.push_back({rank, "a node", move.machine.move().phase()});
    }
  }
  for (const auto& [rank, resident] : agent_.residents) duties.exited.push_back(resident.report);
  return duties;
}

// The stream is left out: the other node takes the rank at once, and its answer may be lost.
void Moves::send_exited_rank(drain::Handover::SendExitedRank send) {
  RankReport report = agent_.residents.at(send.rank).report;
  require(report.exited, "invariant 2: rank {} is handed over as exited, but runs", send.rank);
  ++report.epoch;
  sending_exited_rank_ = std::make_shared<bool>();
  agent_.request_cluster_view(
      [=, this, alive = std::weak_ptr(sending_exited_rank_)](const auto& nodes) {
        if (alive.expired()) return;
        const auto node = drain::choose_exited_rank_host(nodes, agent_.self, send.attempt);
        Agent* host = node ? cluster_.agent(*node) : nullptr;
        const bool taken = host != nullptr && cluster_.network.passes(agent_.self, *node) &&
                           host->moves.take_exited_rank(report);
        if (taken && cluster_.network.passes(*node, agent_.self)) {
          ++stage_.tally["exited ranks handed over"];
          agent_.residents.erase(send.rank);
          agent_.on_rank_change(send.rank);
        }
        agent_.later(agent_.residents.contains(send.rank) ? 200ms : 0s, [this, alive] {
          if (!alive.expired()) sending_exited_rank_.reset();
        });
      });
}

bool Moves::take_exited_rank(const RankReport& report) {
  if (cordon_ != Cordon::open || agent_.has_ended()) return false;
  const auto [resident, is_new] = agent_.residents.try_emplace(report.rank, report);
  if (is_new) agent_.later(0s, [this, rank = report.rank] { agent_.on_rank_change(rank); });
  return resident->second.report.exited;
}

// After a drain that has failed, the node is opened again.
void Moves::on_complete(const DrainTask& task, const move::Completion& completion) {
  for (const move::Outcome& outcome : completion.outcomes) {
    if (outcome.ending == move::Ending::planned) ++stage_.tally["moves planned"];
  }
  require(!gates_.contains(&task), "an order ends with its gate closed");
  answer_recall(task, completion);
  if (!task.is_drain() || completion.failure.starts_with(undrained)) return;
  if (completion.failure.empty()) return std::exchange(on_drained_, nullptr)();
  ++stage_.tally["drains failed"];
  on_drain_failed(completion);
  undrain();
}

}  // namespace ferry::simulator
