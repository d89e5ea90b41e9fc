// What the actions of a Source do.
#include "base/overloaded.h"
#include "base/timeouts/file_systems.h"
#include "simulator/agent.h"

namespace ferry::simulator {

using namespace protocol;

void Moves::perform(Outgoing& transfer, const Source::Action& action) {
  const MoveId id = transfer.machine.plan().id;
  std::visit(
      Overloaded{
          [&](const move::Send& message) { send(message); },
          [&](const transfer::Send& message) { send(message); },
          [&](Source::Work step) { perform(transfer, step); },
          [&](Source::Poll) {
            later(transfer, 0s, [this](Outgoing& it) { it.machine.on_polled(stage_.now()); });
          },
          [&](Source::SendCargo) {
            later(transfer, 0s, [this](Outgoing& it) { it.machine.on_cargo_sent(stage_.now()); });
          },
          [&](const move::Source::OpenHeartbeat& open) {
            transfer.heartbeat = MoveHeartbeat{id, open.destination};
            beat(id, true);
          },
          [&](move::Source::ConnectProbe) {
            connect_probe(id, transfer.machine.plan().destination);
          },
          [&](move::Source::ProbeCooldown cooldown) { probe_cooldown_until_ = cooldown.until; },
          [&](move::Source::OpenStreams) {
            transfer.heartbeat->streams_open = true;
            beat(id, false);
          },
          [&](Source::Replay replay) {
            work(transfer, replay.rank, [=, this](Outgoing& it) { run_twin(it, replay.rank); });
          },
          [&](const Source::Retire& retire) {
            for (const Rank rank : retire.ranks) kill_source_copy(transfer, rank);
          },
          [&](Source::Locate wanted) { locate(id, wanted.rank); },
      },
      action);
}

void Moves::perform(Outgoing& transfer, Source::Work step) {
  const Rank rank = step.rank;
  const auto done = [this, step](Outgoing& it) { it.machine.on_done(step, stage_.now()); };
  switch (step.step) {
    case Source::Step::inspect:
      if (stage_.now() < hung_until_)
        return later(transfer, 0s,
                     [=, this](Outgoing& it) { give_up_work(it.machine.plan().id, rank); });
      return work(transfer, rank,
                  [=, this](Outgoing& it) { it.machine.on_inspected({rank}, stage_.now()); });
    case Source::Step::precopy:
      transfer.ranks.at(rank).precopy = {stage_.now(), 1, 1};
      return work(transfer, rank, done, cluster_.scenario.precopy_time_of(agent_.self));
    case Source::Step::flush:
      return flush(transfer, rank);
    case Source::Step::capture:
      for (const Rank other : transfer.machine.roster().going_ranks())
        require(has_frozen(other), "rank {} is read while rank {} runs", rank, other);
      return work(transfer, rank, done);
    case Source::Step::send:
      return work(
          transfer, rank, [=, this](Outgoing& it) { copy(it, rank); }, cluster_.scenario.copy_time);
    case Source::Step::seal:
      seal(transfer, rank);
      return later(transfer, 0s, done);
    case Source::Step::resume:
      resume_at_source(transfer, rank);
      return done(transfer);
    default:
      transfer.ranks.at(rank).image = cluster_.process(rank).freeze();
      return later(transfer, 0s, done);
  }
}

void Moves::later(const Outgoing& transfer, Duration delay, std::function<void(Outgoing&)> task) {
  agent_.later(delay, [this, id = transfer.machine.plan().id, task = std::move(task)] {
    if (outgoing_.contains(id)) task(outgoing_.at(id));
  });
}

// A step that takes time, and may fail.
void Moves::work(const Outgoing& transfer, Rank rank, std::function<void(Outgoing&)> finish,
                 Duration extra_time) {
  later(transfer, work_time() + extra_time, [this, rank, finish = std::move(finish)](Outgoing& it) {
    if (!it.machine.goes(rank)) return;
    if (!fails()) return finish(it);
    if (hangs())
      return agent_.later(timeouts::file_system_hang,
                          [this, id = it.machine.plan().id, rank] { give_up_work(id, rank); });
    using enum move::RetryPolicy;
    const auto policy = stage_.dice.one_of({none, try_elsewhere, try_later, wait, remove_obstacle});
    it.machine.drop(rank, {"a step failed", policy}, stage_.now());
  });
}

// What net::FileWorker does to work that never ends, at either end.
void Moves::give_up_work(MoveId id, Rank rank) {
  const std::string reason = "a file system has not answered";
  if (const auto found = outgoing_.find(id); found != outgoing_.end())
    found->second.machine.drop(rank, {reason, move::RetryPolicy::remove_obstacle}, stage_.now());
  if (const auto found = incoming_.find(id); found != incoming_.end())
    found->second.machine.drop(rank, {reason}, stage_.now());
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
void Moves::run_twin(Outgoing& transfer, Rank rank) {
  using enum move::TwinProgress::Stage;
  if (!transfer.machine.goes(rank)) return;
  Leaving& leaving = transfer.ranks.at(rank);
  if (leaving.twin.stage == starting) {
    ++stage_.tally["twins started"];
    leaving.twin_is_unsound = stage_.dice.percent(30);
  }
  leaving.twin = {leaving.twin_is_unsound && stage_.dice.percent(20) ? failed : running,
                  stage_.dice.span(1ms, 300ms)};
  if (leaving.replay_is_over || leaving.twin.stage == failed)
    return transfer.machine.on_replayed(rank, leaving.twin.stage == running, stage_.now());
  later(transfer, 50ms, [this, rank](Outgoing& it) { run_twin(it, rank); });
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

void Moves::flush(Outgoing& transfer, Rank rank) {
  if (cluster_.process(rank).exited()) return;  // on_rank_exit() follows
  stage_.trace("rank {} is told to flush", rank);
  cluster_.process(rank).set_moving(true);
  require(!transfer.machine.plan().dry_run, "a dry run disturbs rank {}", rank);
  transfer.ranks.at(rank).flush_sent = true;
  agent_.link_broker.router.hold(rank, stage_.now());
  cluster_.process(rank).tell(Flush{});
}

void Moves::on_rank_exit(Rank rank) {
  if (!is_leaving(rank)) return;
  transfer_of(rank).machine.drop(rank, {"the rank exited", move::RetryPolicy::rank_exited},
                                 stage_.now());
}

void Moves::on_flushed(Rank rank, const Flushed& flushed) {
  stage_.tally["control: markers"] += flushed.control_messages;
  for (auto& [id, transfer] : outgoing_)
    transfer.machine.on_flushed(rank, flushed.channels, flushed.control_messages, stage_.now());
}

// The comparison with a twin fails if the twin has damaged the restore target.
void Moves::copy(Outgoing& transfer, Rank rank) {
  const bool has_twin = transfer.ranks.at(rank).twin.stage > move::TwinProgress::Stage::starting;
  if (!has_twin || !stage_.dice.percent(10))
    return transfer.machine.on_done({Source::Step::send, rank}, stage_.now());
  ++stage_.tally["moves spoilt by a twin"];
  harmed_by_twins_.emplace_back(rank, transfer.task);
  transfer.machine.drop(rank, {"its twin did harm", move::RetryPolicy::try_later}, stage_.now());
}

void Moves::seal(Outgoing& transfer, Rank rank) {
  transfer.heartbeat->ranks.insert(
      {rank,
       {*transfer.ranks.at(rank).image, agent_.link_broker.router.known_peers(rank),
        is_gated(rank) ? closed_gates_.at(rank) : nullptr}});
  beat(transfer.machine.plan().id, false);
}

void Moves::resume_at_source(Outgoing& transfer, Rank rank) {
  Leaving& leaving = transfer.ranks.at(rank);
  stage_.trace("rank {} stays on node {}", rank, agent_.self);
  ++stage_.tally[leaving.flush_sent ? "moves aborted" : "moves refused"];
  if (transfer.machine.step() != Source::Step::resume)
    ++stage_.tally["ranks that dropped out alone"];
  Process& process = cluster_.process(rank);
  if (leaving.image) process.thaw(*leaving.image, agent_.host_resources_for(rank));
  process.set_moving(false);
  if (leaving.flush_sent) {
    agent_.resume(rank);
    agent_.link_broker.router.release(rank);
  }
  leaving.has_rank = false;
  cluster_.close_move(transfer.machine.plan().id, rank, false);
}

void Moves::kill_source_copy(Outgoing& transfer, Rank rank) {
  stage_.trace("node {} gives up rank {}", agent_.self, rank);
  const Location location{transfer.machine.plan().destination,
                          transfer.machine.roster().member(rank).epoch + 1};
  transfer.ranks.at(rank).has_rank = false;
  agent_.tree.handed_over({rank, location, transfer.machine.move().destination_agent()},
                          stage_.now());
  agent_.residents.erase(rank);
  closed_gates_.erase(rank);
  agent_.on_rank_change(rank);
  agent_.link_broker.router.departed({rank, location}, stage_.now());
}

void Moves::locate(MoveId id, Rank rank) {
  agent_.locate(rank, [this, id, rank](const tree::RankView& view) {
    const auto found = outgoing_.find(id);
    if (found != outgoing_.end())
      found->second.machine.on_located(rank, view.location.epoch, stage_.now());
  });
}

}  // namespace ferry::simulator
