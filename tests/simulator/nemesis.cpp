#include "simulator/nemesis.h"

#include "simulator/agent.h"

namespace ferry::simulator {

Nemesis::Nemesis(Cluster& cluster)
    : cluster_(cluster), stage_(cluster.stage), dice_(cluster.stage.dice) {
  cluster.on_move_step = [this](const Cluster::OpenMove& move) { aim_at(move); };
  cluster.on_gate_closed = [this](NodeId node) { disturb_waves(node); };
  for (const Duration episode : cluster.scenario.episodes) {
    stage_.scheduler.after(episode, [this] {
      for (int count = dice_.one_of({1, 1, 2, 4}); count > 0; --count) {
        soon(10ms, [this] { order_moves(); });
      }
      for (int count = 0; count < 4; ++count) {
        if (!dice_.percent(cluster_.scenario.fault_percent)) continue;
        soon(1s, [this, victim = any_node()] { strike(victim, any_node()); });
      }
    });
  }
}

Duration Nemesis::time_left() const {
  return Instant(cluster_.scenario.heal_at) - stage_.now();
}

void Nemesis::soon(Duration most, Task task) {
  const Duration delay = dice_.span(1us, most);
  if (delay < time_left()) stage_.scheduler.after(delay, std::move(task));
}

void Nemesis::order_moves() {
  if (dice_.percent(15)) return drain(any_node());
  if (dice_.percent(5)) return storm();
  const Rank rank = any_rank();
  for (NodeId node = 0; node < cluster_.scenario.spec.node_count(); ++node) {
    Agent* agent = cluster_.agent(node);
    if (agent == nullptr || !agent->residents.contains(rank)) continue;
    if (dice_.percent(40)) return drain(node);
    agent->later(0s, [this, agent, rank] {
      if (agent->residents.contains(rank)) agent->moves.start(rank, choose_destination());
    });
    if (!dice_.percent(30)) continue;
    agent->later(dice_.span(1us, 100ms), [this, agent] {
      protocol::move::MoveOptions options = draw_options();
      options.dry_run = dice_.percent(30);
      const std::vector ranks{any_rank(), any_rank()};
      agent->moves.order(options.dry_run ? std::nullopt : std::optional(ranks), options);
    });
  }
}

void Nemesis::storm() {
  ++stage_.tally["faults: storms"];
  const Duration within = dice_.one_of<Duration>({100us, 2s});
  for (NodeId node = 0; node < cluster_.scenario.spec.node_count(); ++node) {
    if (dice_.percent(40)) soon(within, [this, node] { drain(node); });
  }
}

void Nemesis::drain(NodeId node) {
  Agent* agent = cluster_.agent(node);
  if (agent == nullptr) return;
  agent->later(0s, [this, agent, node] {
    agent->moves.drain(draw_options(), [this, agent, node] {
      if (cluster_.agent(node) == agent) switch_off(node);  // and not a replaced agent's successor
    });
    if (dice_.percent(10)) agent->later(dice_.span(100us, 2s), [agent] { agent->moves.undrain(); });
  });
}

// A node that is named is tried even if it is down, or is the source itself.
protocol::move::MoveOptions Nemesis::draw_options() {
  protocol::move::MoveOptions options;
  if (dice_.percent(30)) options.only = {choose_destination(), choose_destination()};
  if (dice_.percent(20)) options.timeout = dice_.span(1ms, 10s);
  if (dice_.percent(20)) options.deadline = dice_.span(1ms, 10s);
  options.oversubscribe = dice_.percent(10);
  using enum protocol::move::Method;
  options.method = dice_.one_of(
      {automatic, automatic, automatic, replay, replay, stop_and_copy, waves, waves, waves});
  return options;
}

void Nemesis::switch_off(NodeId node) {
  ++stage_.tally["nodes drained"];
  soon(100ms, [this, node, life = cluster_.agent(node)->incarnation] {
    if (cluster_.agent(node) == nullptr || cluster_.agent(node)->incarnation != life) return;
    cluster_.switch_off_drained(node, any_end());
    maybe_restart(node);
  });
}

// Mostly one that is up.
NodeId Nemesis::choose_destination() {
  const NodeId node = any_node();
  return cluster_.agent(node) != nullptr ? node : any_node();
}

void Nemesis::disturb_waves(NodeId node) {
  if (!dice_.percent(30)) return;
  soon(dice_.one_of<Duration>({20ms, 2s}), [this, node, stops = dice_.percent(50)] {
    Agent* const agent = cluster_.agent(node);
    if (agent == nullptr) return;
    agent->later(0s, [=, this] {
      if (!stops) return agent->moves.give_notice(dice_.span(1ms, 10s));
      cluster_.is_stopped = true;
      agent->stop_job("its user has stopped it");
    });
  });
}

void Nemesis::aim_at(const Cluster::OpenMove& move) {
  if (!dice_.percent(cluster_.scenario.fault_percent / 4)) return;
  std::vector<NodeId> parties{move.source, move.destination};
  if (!move.witnesses.empty()) parties.push_back(move.witnesses.front());
  const NodeId victim = dice_.one_of(parties);
  soon(200us, [this, victim, other = dice_.one_of(parties)] { strike(victim, other); });
}

void Nemesis::strike(NodeId victim, NodeId other) {
  const Duration duration =
      std::min(time_left(), dice_.percent(50) ? dice_.span(100us, 1s) : dice_.span(2s, 8s));
  switch (dice_.below(8)) {
    case 0:
      cut(other, victim, duration);
      [[fallthrough]];
    case 1:
      return cut(victim, other, duration);
    case 2:
      for (NodeId node = 0; node < cluster_.scenario.spec.node_count(); ++node) {
        cut(victim, node, duration);
        cut(node, victim, duration);
      }
      return;
    case 3:
      if (cluster_.agent(victim) == nullptr) return;
      stage_.trace("node {} is paused for {:g} s", victim, to_seconds(duration));
      ++stage_.tally["faults: pauses"];
      return cluster_.agent(victim)->pause_for(duration);
    case 4:
      return pause_rank(any_rank(), duration);
    case 5:
      ++stage_.tally["faults: resets"];
      return cluster_.process(any_rank()).reset_a_link();
    case 6:
      return cluster_.replace(victim, duration);
    default:
      return crash(victim);
  }
}

void Nemesis::cut(NodeId from, NodeId to, Duration duration) {
  if (from == to) return;
  stage_.trace("node {} cannot reach node {} for {:g} s", from, to, to_seconds(duration));
  ++stage_.tally["faults: cuts"];
  cluster_.network.cut(from, to);
  stage_.scheduler.after(duration, [this, from, to] { cluster_.network.mend(from, to); });
}

void Nemesis::pause_rank(Rank rank, Duration duration) {
  stage_.trace("rank {} is paused for {:g} s", rank, to_seconds(duration));
  const std::shared_ptr<Actor> actor = cluster_.process(rank).actor();
  actor->pause();
  stage_.scheduler.after(duration, [actor] { actor->wake(); });
}

void Nemesis::crash(NodeId node) {
  const Agent* agent = cluster_.agent(node);
  if (agent == nullptr || !(agent->residents.empty() || cluster_.scenario.hosts_may_die)) return;
  ++stage_.tally["faults: crashes"];
  cluster_.crash(node, any_end());
  maybe_restart(node);
}

void Nemesis::maybe_restart(NodeId node) {
  if (dice_.percent(30)) return;
  soon(4s, [this, node] {
    ++stage_.tally["faults: restarts"];
    cluster_.restart(node, dice_.percent(50));
  });
}

}  // namespace ferry::simulator
