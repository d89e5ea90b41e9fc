// What the actions of a Source do.
#include "base/overloaded.h"
#include "base/timeouts/file_systems.h"
#include "simulator/agent.h"

namespace ferry::simulator {

using namespace protocol;

void Moves::perform(Outgoing& move, const Source::Action& action) {
  const MoveId id = move.machine.plan().id;
  std::visit(Overloaded{
                 [&](const move::Send& message) { send(message); },
                 [&](Source::Inspect) {
                   if (stage_.now() < hung_until_) return give_up_work(id);
                   work(move,
                        [this](Outgoing& it) { it.machine.on_inspected({}, {}, stage_.now()); });
                 },
                 [&](const Source::OpenHeartbeat& open) {
                   move.heartbeat = MoveHeartbeat{id, open.destination};
                   beat(id, true);
                 },
                 [&](Source::ConnectProbe) { connect_probe(id, move.machine.plan().destination); },
                 [&](Source::ProbeCooldown probe_cooldown) {
                   probe_cooldown_until_ = probe_cooldown.until;
                 },
                 [&](Source::OpenStreams) {
                   move.heartbeat->streams_open = true;
                   beat(id, false);
                 },
                 [&](Source::Precopy) {
                   move.precopy = {stage_.now(), 1, 1};
                   work(
                       move, [this](Outgoing& it) { it.machine.on_precopied(stage_.now()); },
                       cluster_.scenario.precopy_time);
                 },
                 [&](Source::Replay) { work(move, [this](Outgoing& it) { run_twin(it); }); },
                 [&](Source::Flush) { flush(move); },
                 [&](Source::Freeze) {
                   move.image = cluster_.process(move.machine.plan().rank).freeze();
                   work(move, [this](Outgoing& it) { it.machine.on_frozen(stage_.now()); });
                 },
                 [&](Source::Copy) {
                   work(move, [this](Outgoing& it) { copy(it); }, cluster_.scenario.copy_time);
                 },
                 [&](Source::ResumeAtSource) { resume_at_source(move); },
                 [&](Source::KillSourceCopy) { kill_source_copy(move); },
                 [&](Source::Locate) { locate(move); },
             },
             action);
}

void Moves::work(Outgoing& move, std::function<void(Outgoing&)> finish, Duration extra_time) {
  agent_.later(
      work_time() + extra_time, [this, id = move.machine.plan().id, finish = std::move(finish)] {
        const auto found = outgoing_.find(id);
        if (found == outgoing_.end()) return;
        if (!fails()) return finish(found->second);
        if (hangs())
          return agent_.later(timeouts::file_system_hang, [this, id] { give_up_work(id); });
        using enum move::RetryPolicy;
        const auto retry_policy =
            stage_.dice.one_of({none, try_elsewhere, try_later, wait, remove_obstacle});
        found->second.machine.abort("a step failed", retry_policy, stage_.now());
      });
}

// What net::FileWorker does to work that never ends, at either end.
void Moves::give_up_work(MoveId id) {
  const std::string reason = "a file system has not answered";
  if (const auto found = outgoing_.find(id); found != outgoing_.end())
    found->second.machine.abort(reason, move::RetryPolicy::remove_obstacle, stage_.now());
  if (const auto found = incoming_.find(id); found != incoming_.end())
    found->second.machine.abort_move({reason}, stage_.now());
}

// Whether a step that fails never ends instead. The node then refuses moves for a while.
bool Moves::hangs() {
  if (stage_.now() >= Instant(cluster_.scenario.heal_at) || !stage_.dice.percent(20)) return false;
  ++stage_.tally["steps that never end"];
  cluster_.last_hang_ends = stage_.now() + timeouts::file_system_hang;
  hung_until_ = cluster_.last_hang_ends + stage_.dice.span(1s, 60s);
  return true;
}

// A twin has no effect on the rank, so only its progress is simulated.
void Moves::run_twin(Outgoing& move) {
  using enum move::TwinProgress::Stage;
  if (!move.machine.replaying()) return;
  if (move.twin.stage == starting) {
    ++stage_.tally["twins started"];
    move.twin_is_unsound = stage_.dice.percent(30);
  }
  move.twin = {move.twin_is_unsound && stage_.dice.percent(20) ? failed : running,
               stage_.dice.span(1ms, 300ms)};
  if (move.replay_is_over || move.twin.stage == failed)
    return move.machine.on_replayed(stage_.now());
  agent_.later(50ms, [this, id = move.machine.plan().id] {
    if (const auto found = outgoing_.find(id); found != outgoing_.end()) run_twin(found->second);
  });
}

void Moves::beat(MoveId id, bool again) {
  const auto found = outgoing_.find(id);
  if (found == outgoing_.end()) return;
  cluster_.post(agent_, found->second.machine.plan().destination, *found->second.heartbeat);
  if (again) agent_.later(250ms, [this, id] { beat(id, true); });
}

// The kernel answers for a paused agent, and for a stranger on its port.
void Moves::connect_probe(MoveId id, NodeId node) {
  Network& network = cluster_.network;
  if (network.power[node] == Power::killed) return;
  if (!network.passes(agent_.self, node) || !network.passes(node, agent_.self)) return;
  agent_.later(network.latency(), [this, id] {
    const auto found = outgoing_.find(id);
    if (found != outgoing_.end()) found->second.machine.on_connect_probe_answered();
  });
}

void Moves::receive(NodeId, const Echo& echo) {
  const auto found = outgoing_.find(echo.move);
  if (found == outgoing_.end()) return;
  found->second.machine.on_heartbeat(stage_.now());
  if (echo.streams_open) found->second.machine.on_streams_open(stage_.now());
}

void Moves::flush(Outgoing& move) {
  const Rank rank = move.machine.plan().rank;
  if (cluster_.process(rank).exited()) return;  // on_rank_exit() follows
  stage_.trace("rank {} is told to flush", rank);
  cluster_.process(rank).set_moving(true);
  require(!move.machine.plan().dry_run, "a dry run disturbs rank {}", rank);
  move.flush_sent = true;
  if (move.group) move.group->advance(rank, MoveGroup::Step::flushing);
  agent_.link_broker.router.hold(rank, stage_.now());
  cluster_.process(rank).tell(Flush{});
}

void Moves::on_rank_exit(Rank rank) {
  if (!is_leaving(rank)) return;
  find_outgoing(rank)->machine.abort("the rank exited", move::RetryPolicy::rank_exited,
                                     stage_.now());
}

void Moves::on_flushed(Rank rank, const Flushed& flushed) {
  stage_.tally["control: markers"] += flushed.control_messages;
  for (auto& [id, move] : outgoing_) {
    if (move.machine.plan().rank != rank) continue;
    move.machine.on_flushed(flushed.channels, flushed.control_messages, stage_.now());
  }
}

// The comparison with a twin fails if the twin has damaged the restore target.
void Moves::copy(Outgoing& move) {
  const bool has_twin = move.twin.stage > move::TwinProgress::Stage::starting;
  if (has_twin && move.machine.outcome().reason.empty() && stage_.dice.percent(10)) {
    ++stage_.tally["moves spoilt by a twin"];
    harmed_by_twins_.emplace_back(move.machine.plan().rank, move.task);
    return move.machine.abort("its twin did harm", move::RetryPolicy::try_later, stage_.now());
  }
  move.heartbeat->image = move.image;
  move.heartbeat->peers = agent_.link_broker.router.known_peers(move.machine.plan().rank);
  beat(move.machine.plan().id, false);
  move.awaits_group = move.group != nullptr;
  if (!move.group) move.machine.on_copied(stage_.now());
}

void Moves::resume_at_source(Outgoing& move) {
  const Rank rank = move.machine.plan().rank;
  stage_.trace("rank {} stays on node {}", rank, agent_.self);
  ++stage_.tally[move.flush_sent ? "moves aborted" : "moves refused"];
  Process& process = cluster_.process(rank);
  if (move.image) process.thaw(*move.image, agent_.host_resources_for(rank));
  process.set_moving(false);
  if (move.flush_sent) {
    agent_.resume(rank);
    agent_.link_broker.router.release(rank);
  }
  move.has_rank = false;
  cluster_.close_move(move.machine.plan().id, false);
  move.machine.on_resumed_at_source(stage_.now());
}

void Moves::kill_source_copy(Outgoing& move) {
  const Source::Plan& plan = move.machine.plan();
  stage_.trace("node {} gives up rank {}", agent_.self, plan.rank);
  const Location location{plan.destination, plan.from.epoch + 1};
  move.has_rank = false;
  agent_.tree.handed_over(plan.rank, location, stage_.now());
  agent_.residents.erase(plan.rank);
  agent_.on_rank_change(plan.rank);
  agent_.link_broker.router.departed({plan.rank, location}, stage_.now());
}

void Moves::locate(Outgoing& move) {
  const Source::Plan& plan = move.machine.plan();
  agent_.locate(plan.rank, [this, id = plan.id](const tree::RankView& view) {
    const auto found = outgoing_.find(id);
    if (found != outgoing_.end())
      found->second.machine.on_located(view.location.epoch, stage_.now());
  });
}

}  // namespace ferry::simulator
