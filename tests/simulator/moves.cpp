#include "simulator/moves.h"

#include "base/overloaded.h"
#include "simulator/agent.h"

namespace ferry::simulator {

using namespace protocol;

namespace {

bool is_grant(const auto& body) {
  return std::get_if<move::Grant>(std::get_if<move::ToDestination>(&body)) != nullptr;
}

std::string name_of(const auto& message) {
  constexpr std::array to_destination = {"Prepare", "Consent", "Grant", "AbortDestination",
                                         "Close"};
  constexpr std::array to_witness = {"Invite", "RequestCommit", "RequestAbort", "OutcomeReport",
                                     "Close"};
  constexpr std::array news = {
      "Booked", "Prepared", "Ready", "RequestCommit", "DestinationAborted", "Committed", "Running"};
  return std::visit(
      Overloaded{
          [&](const move::ToDestination& body) -> std::string {
            return to_destination.at(body.index());
          },
          [&](const move::ToWitness& body) -> std::string { return to_witness.at(body.index()); },
          [&](const move::ToSource& body) -> std::string {
            if (const auto* from = std::get_if<move::FromDestination>(&body))
              return news.at(from->news.index());
            return fmt::format("Standing {}", int(std::get<move::FromWitness>(body).vote_state));
          },
          [](transfer::Notice) -> std::string { return "Notice"; },
      },
      message);
}

}  // namespace

Moves::Moves(Agent& agent)
    : agent_(agent),
      cluster_(agent.cluster),
      stage_(agent.stage),
      timing_{.node_timeout = cluster_.scenario.spec.node_timeout},
      witness_(agent.incarnation, timing_) {}

void Moves::start(Rank rank, NodeId destination, std::optional<NodeId> witness) {
  const RankReport& report = agent_.residents.at(rank).report;
  if (destination == agent_.self || is_leaving(rank) || agent_.has_ended()) return;
  if (is_gated(rank)) return;
  if (report.stage == RankStage::started || cluster_.process(rank).exited()) return;

  move::Source::Plan plan{{}, agent_.self, destination};
  if (witness) plan.witnesses = {*witness};
  for (int tries = 0; !witness && tries < 3; ++tries) {
    const NodeId node = stage_.dice.below(cluster_.scenario.spec.node_count());
    const bool is_new = std::ranges::count(plan.witnesses, node) == 0;
    if (is_new && node != agent_.self && node != destination) plan.witnesses.push_back(node);
  }
  cluster_.process(rank).set_moving(true);
  launch(std::move(plan), {{{rank, report.epoch}}});
}

Moves::Outgoing& Moves::launch(move::Source::Plan plan, std::vector<transfer::Members> groups) {
  plan.id = issue_voter_id();
  plan.probe_cooldown_until = probe_cooldown_until_;
  plan.oldest_open = (outgoing_.empty() ? plan.id : outgoing_.begin()->first).serial;
  Outgoing& transfer =
      outgoing_.emplace(plan.id, Outgoing{Source(plan, std::move(groups), timing_, stage_.now())})
          .first->second;
  for (const Rank rank : transfer.machine.roster().going_ranks()) {
    require(!is_leaving(rank), "invariant 2: rank {} is moved twice at once", rank);
    stage_.trace("rank {} is to move from node {} to node {}", rank, agent_.self, plan.destination);
    cluster_.open_moves[{plan.id, rank}] = {agent_.self, plan.destination, plan.witnesses};
    cluster_.open_moves[{plan.id, rank}].returns_to_group = awaits_group(rank);
    transfer.ranks[rank];
  }
  return transfer;
}

void Moves::receive(NodeId from, const move::Message& message) {
  if (agent_.has_ended()) return;
  std::visit(Overloaded{
                 [&](const move::ToSource& body) {
                   if (const auto found = outgoing_.find(message.move); found != outgoing_.end()) {
                     return found->second.machine.hear_witness(
                         from, std::get<move::FromWitness>(body), stage_.now());
                   }
                   const auto answer = answer_stray(agent_.incarnation, from, message.move, body);
                   if (answer) send(*answer);
                 },
                 [&](const move::ToDestination& body) {
                   if (const auto found = incoming_.find(message.move); found != incoming_.end())
                     found->second.machine.hear_witness(from, body, stage_.now());
                 },
                 [&](const move::ToWitness& body) { witness_.receive(from, message.move, body); },
             },
             message.body);
}

void Moves::receive(NodeId from, const transfer::Message& message) {
  if (agent_.has_ended()) return;
  const MoveId id = message.id;
  if (outgoing_.contains(id)) return outgoing_.at(id).machine.receive(from, message, stage_.now());
  if (incoming_.contains(id)) return incoming_.at(id).machine.receive(from, message, stage_.now());
  if (const auto* body = std::get_if<move::ToSource>(&message.body))
    return receive(from, move::Message{id, *body});
  if (!opens_transfer(message, cluster_.scenario.spec.rank_count())) return;
  for (auto& [earlier_id, earlier] : incoming_)
    earlier.machine.make_way_for(message, transfer::has_moved_on, stage_.now());
  incoming_.emplace(id, Incoming{{{id, from, issue_voter_id()}, message, timing_, stage_.now()}});
}

void Moves::note_step(MoveId id, bool is_grant) {
  const auto first = cluster_.open_moves.lower_bound({id, 0});
  auto open = first;
  for (; open != cluster_.open_moves.end() && open->first.first == id; ++open)
    open->second.granted |= is_grant;
  if (open != first) cluster_.on_move_step(first->second);
}

void Moves::send(const move::Send& send) {
  note_step(send.message.move, is_grant(send.message.body));
  if (stage_.tracing)
    stage_.trace("node {} to node {}: {}", agent_.self, send.to, name_of(send.message.body));
  cluster_.post(agent_, send.to, send.message);
}

void Moves::send(const transfer::Send& send) {
  note_step(send.message.id, is_grant(send.message.body));
  if (stage_.tracing)
    stage_.trace("node {} to node {}: {}", agent_.self, send.to, name_of(send.message.body));
  cluster_.post(agent_, send.to, send.message);
}

void Moves::on_streams_broken(NodeId node) {
  for (auto& [id, move] : outgoing_) {
    if (!move.heartbeat || move.machine.plan().destination != node) continue;
    move.machine.abort({"the stream broke"}, stage_.now());
  }
  for (auto& [id, move] : incoming_) {
    if (move.machine.plan().source == node) move.machine.on_stream_broken("", stage_.now());
  }
}

void Moves::tick() {
  const auto tick_if_due = [now = stage_.now()](auto& machine) {
    if (machine.deadline() <= now) machine.tick(now);
  };
  for (auto& [id, move] : outgoing_) tick_if_due(move.machine);
  for (auto& [id, move] : incoming_) tick_if_due(move.machine);
  const bool had_votes = !witness_.idle();
  tick_if_due(witness_);
  // A drained witness gives up on votes that take too long.
  if (had_votes && witness_.idle()) cluster_.note_witness_lost(agent_.self);
  for (const auto& task : tasks_) {
    if (task->deadline() <= stage_.now()) task->tick(sample(), stage_.now());
  }
}

Instant Moves::deadline() const {
  Instant soonest = witness_.deadline();
  for (const auto& [id, move] : outgoing_) soonest = std::min(soonest, move.machine.deadline());
  for (const auto& [id, move] : incoming_) soonest = std::min(soonest, move.machine.deadline());
  for (const auto& task : tasks_) soonest = std::min(soonest, task->deadline());
  return soonest;
}

bool Moves::act() {
  if (agent_.has_ended()) {
    incoming_.clear();
    outgoing_.clear();
    tasks_.clear();
    witness_ = {agent_.incarnation, timing_};
    return false;
  }
  std::size_t deeds = 0;
  advance_partings();
  for (const auto& task : tasks_) {
    const protocol::drain::NodeState node = sample();
    if (task->wants_pace(node)) task->on_pace(sample_pace());
    task->advance(node, stage_.now());
    deeds += serve(task) ? 1 : 0;
  }
  std::erase_if(tasks_, [](const auto& task) { return task->done(); });
  const bool all_prepared = std::ranges::none_of(outgoing_, [](const auto& entry) {
    return !entry.second.task && entry.second.machine.move().preparing();
  });
  for (auto& [id, move] : outgoing_) {
    if (all_prepared && !move.task) move.machine.proceed(stage_.now());
  }
  const auto serve_all = [&](auto& moves) {
    for (auto& [id, move] : moves) {
      for (const auto& action : move.machine.take_actions()) ++deeds, perform(move, action);
    }
  };
  serve_all(outgoing_);
  serve_all(incoming_);
  deeds += end_finished_moves();
  for (const move::Send& action : witness_.take_actions()) send(action);
  return deeds > 0;
}

std::size_t Moves::end_finished_moves() {
  std::size_t ended = 0;
  for (auto& entry : outgoing_) {
    Outgoing& transfer = entry.second;
    ended += std::erase_if(transfer.ranks, [&](const auto& each) {
      if (each.second.has_rank || !transfer.machine.has_ended(each.first)) return false;
      if (transfer.task) end_attempt(transfer, each.first);
      return true;
    });
  }
  std::erase_if(outgoing_, [](const auto& entry) { return entry.second.ranks.empty(); });
  return ended +
         std::erase_if(incoming_, [](const auto& entry) { return entry.second.machine.done(); });
}

void Moves::end_attempt(const Outgoing& transfer, Rank rank) {
  move::Outcome outcome = transfer.machine.outcome(rank);
  if (transfer.ranks.at(rank).twin.stage != move::TwinProgress::Stage::none)
    outcome.method = move::Method::replay;
  using enum move::RetryPolicy;
  const std::set passing = {wait, wait_for_turn, with_others};
  if (transfer.task->is_drain() && !transfer.task->cancelled() && !outcome.reason.empty() &&
      !passing.contains(outcome.retry_policy))
    stuck_in_drain_.insert(rank);
  transfer.task->on_move_ended(std::move(outcome), false, agent_.heard_at, stage_.now());
}

Moves::Outgoing& Moves::transfer_of(Rank rank) {
  const auto found = std::ranges::find_if(
      outgoing_, [rank](const auto& entry) { return entry.second.ranks.contains(rank); });
  require(found != outgoing_.end(), "an order steers a move of rank {} that is over", rank);
  return found->second;
}

bool Moves::is_leaving(Rank rank) const {
  return std::ranges::any_of(
      outgoing_, [rank](const auto& entry) { return entry.second.ranks.contains(rank); });
}

bool Moves::has_frozen(Rank rank) const {
  return std::ranges::any_of(outgoing_, [rank](const auto& entry) {
    const auto found = entry.second.ranks.find(rank);
    return found != entry.second.ranks.end() && found->second.image && found->second.has_rank;
  });
}

std::uint32_t Moves::count_free_slots() const {
  const std::size_t slots = cluster_.scenario.spec.nodes[agent_.self].slots;
  if (slots == 0) return cluster_.scenario.spec.rank_count();
  std::size_t booked = 0;
  for (const auto& [id, transfer] : incoming_) booked += transfer.booked.size();
  const auto running = std::ranges::count_if(
      agent_.residents, [](const auto& it) { return !it.second.report.exited; });
  return slots - std::min<std::size_t>(slots, booked + running);
}

void Moves::describe(NodeReport& report) const {
  report.cordon = cordon_;
  for (const auto& task : tasks_) {
    report.drain_under_way |= task->is_drain();
    report.stalls_ready = std::min(report.stalls_ready, task->stalls_ready());
  }
  report.disks = cluster_.scenario.disks_of(agent_.self);
  report.placements_taken = placements_taken_;
  report.free_slots = count_free_slots();
  report.free_memory_bytes = mebibyte;
  for (const auto& [id, move] : outgoing_) {
    for (const auto& [rank, leaving] : move.ranks) {
      if (leaving.has_rank) report.moves.push_back(move.machine.report(rank));
    }
  }
  for (const auto& [id, move] : incoming_) {
    if (move.machine.move().settled()) continue;
    const NodeId source = move.machine.plan().source;
    for (const Rank rank : move.machine.listed_ranks()) {
      if (!move.adopted.contains(rank))
        report.moves.push_back({rank, source, agent_.self, move.machine.move().phase()});
    }
  }
}

move::VoterId Moves::issue_voter_id() {
  return {agent_.incarnation, ++voter_ids_issued_};
}

Duration Moves::work_time() {
  return stage_.dice.span(10us, cluster_.scenario.work_max);
}

bool Moves::fails() {
  return stage_.dice.percent(cluster_.scenario.whim_percent);
}

}  // namespace ferry::simulator
