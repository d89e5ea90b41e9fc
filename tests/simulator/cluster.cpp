#include "simulator/cluster.h"

#include <algorithm>

#include "simulator/agent.h"

namespace ferry::simulator {
namespace {

// Shorter than a peer waits for a mover's greeting, so that no run is saved by that last resort.
constexpr Duration time_to_finish = 25s;
constexpr std::size_t old_packets_max = 200;

constexpr std::array<std::string_view, std::variant_size_v<Packet>> packet_names = {
    "control: directory", "control: move", "control: tree", "stream heartbeats",
    "stream heartbeats",  "control: move", "control: move"};

}  // namespace

Cluster::Cluster(Stage& shared, const Scenario& planned)
    : stage(shared),
      scenario(planned),
      network(shared, planned.spec.node_count(), planned.weather),
      old_packets_(planned.spec.node_count()) {
  network.jitter = scenario.jitter;
  network.socket_buffer_bytes = scenario.socket_buffer_bytes;
  for (NodeId node = 0; node < scenario.spec.node_count(); ++node) {
    agents_.push_back(std::make_unique<Agent>(*this, node));
  }
  for (Rank rank = 0; rank < scenario.spec.rank_count(); ++rank) {
    processes_.push_back(std::make_unique<Process>(stage, scenario, rank));
    agents_[scenario.spec.first_nodes[rank]]->start_rank(rank);
  }
  for (const auto& messages : scenario.messages) {
    for (const PlannedMessage& message : messages) process(message.to).expect_message();
  }
}

Cluster::~Cluster() {
  stage.scheduler.stop();
}

void Cluster::post(const Agent& sender, NodeId to, Packet packet) {
  const NodeId from = sender.self;
  const protocol::tree::Identity identity{from, sender.incarnation};
  ++stage.tally[packet_names[packet.index()]];
  if (const auto* message = std::get_if<protocol::tree::Message>(&packet)) {
    stage.trace("tree: node {} to node {}, message of kind {}", from, to, message->index());
  }
  const auto shared = std::make_shared<const Packet>(std::move(packet));
  network.send(
      from, to, [this, identity, to, shared] { deliver(identity, to, shared); },
      [this, from, to] {
        if (agent(from) != nullptr) agent(from)->on_trouble(to);
      });
}

// As agent::Tree::adopt() and the mesh.
void Cluster::deliver(protocol::tree::Identity from, NodeId to,
                      const std::shared_ptr<const Packet>& packet) {
  Agent* receiver = find_receiver(from.node, to, *packet);
  if (receiver == nullptr) return;
  Agent* old = old_agent(from.node);
  const bool is_from_old = old != nullptr && old->incarnation == from.incarnation;
  if (receiver->tree.is_replaced(from)) {
    const protocol::tree::Message refusal = protocol::tree::Replaced{from.incarnation};
    if (is_from_old && network.passes(to, from.node))
      old->deliver(to, std::make_shared<const Packet>(refusal));
    return;
  }
  if (is_from_old) replacements_.at(from.node).called.insert(to);
  if (old != nullptr && !is_from_old) replacements_.at(from.node).called.erase(to);
  if (old_packets_[to].size() < old_packets_max) old_packets_[to].emplace_back(from.node, packet);
  receiver->deliver(from.node, packet);
}

void Cluster::crash(NodeId node, Power how) {
  if (agent(node) == nullptr) return;
  note_lost(node);
  take_down(node, how);
}

void Cluster::note_lost(NodeId node) {
  host_died_ |= !agent(node)->residents.empty();
  note_witness_lost(node);
  for (auto& [id, move] : open_moves) move.destination_lost |= move.destination == node;
}

// Invariant 5: this excuses nothing.
void Cluster::switch_off_drained(NodeId node, Power how) {
  require(agent(node)->residents.empty(), "invariant 5: drained node {} has a rank", node);
  take_down(node, how);
}

void Cluster::take_down(NodeId node, Power how) {
  stage.trace("node {} goes down, {}", node, how == Power::off ? "silently" : "with resets");
  network.power[node] = how;
  agent(node)->kill_ranks();
  agents_[node].reset();
  end_old_agent(node);
}

void Cluster::restart(NodeId node, bool with_old_state) {
  if (agent(node) != nullptr || old_agent(node) != nullptr || job_exit_) return;
  stage.trace("node {} restarts", node);
  network.power[node] = Power::on;
  agents_[node] = std::make_unique<Agent>(*this, node);
  agent(node)->tree.note_replaced(replaced_agents_in_offer());
  const auto& old = old_packets_[node];
  const std::size_t count = with_old_state ? stage.dice.below(old.size() + 1) : 0;
  for (const auto& [from, packet] : std::span(old).first(count)) agent(node)->deliver(from, packet);
}

void Cluster::note_witness_lost(NodeId node) {
  for (auto& [id, move] : open_moves) {
    move.witness_lost |= std::ranges::count(move.witnesses, node) > 0;
  }
}

void Cluster::close_move(protocol::move::MoveId id, Rank rank, bool has_run) {
  const auto closed = open_moves.extract({id, rank});
  if (!closed) return;
  GroupFate& fate = *closed.mapped().group_fate;
  if (std::exchange(has_run ? fate.has_run : fate.has_stayed, true) && has_run)
    ++stage.tally["ranks that followed their group"];
  require(!fate.has_run || !fate.has_stayed, "an inseparable group of node {} is parted",
          closed.mapped().source);
}

// A destination that was granted the rank counts as its host. So does one whose witness is gone
// too, for then nobody can know.
bool Cluster::may_stop() const {
  const auto has_rank = [](const auto& entry) {
    return !entry.second.old_agent->residents.empty();
  };
  return host_died_ || is_stopped || std::ranges::any_of(replacements_, has_rank) ||
         scenario.in_cooldown() || std::ranges::any_of(open_moves, [](const auto& entry) {
           const OpenMove& move = entry.second;
           return move.destination_lost && (move.granted || move.witness_lost);
         });
}

void Cluster::on_job_exit(NodeId node, const protocol::JobExit& job_exit) {
  stage.trace("node {} ends the job with status {}: {}", node, job_exit.exit_status,
              job_exit.reason);
  if (job_exit.exit_status == 0) {
    require(std::ranges::all_of(processes_, &Process::exited),
            "invariant 7: node {} reports success before every rank has exited", node);
  } else {
    require(may_stop(), "node {} stops a job whose hosts all live: {}", node, job_exit.reason);
    require(job_exit.exit_status == protocol::exit_stopped_by_ferry && !job_exit.reason.empty(),
            "invariant 7: node {} stops the job without a clear error", node);
  }
  if (!job_exit_) ++stage.tally[job_exit.exit_status == 0 ? "jobs finished" : "jobs stopped"];
  job_exit_ = job_exit;
}

bool Cluster::any_rank_runs() const {
  return std::ranges::any_of(processes_, &Process::runs);
}

// With every host gone there may be nobody left to end the job.
bool Cluster::is_over() const {
  const auto hosts = [](const auto& agent) { return agent && !agent->residents.empty(); };
  return !any_rank_runs() && (job_exit_ || (may_stop() && std::ranges::none_of(agents_, hosts)));
}

void Cluster::run_until(Duration time) {
  const std::size_t tasks_a_second_max = 20'000 * (processes_.size() + agents_.size());
  std::size_t tasks = 0;
  for (Instant since = stage.now(); stage.scheduler.run_next(Instant(time)); ++tasks) {
    require(tasks < tasks_a_second_max, "invariant 4: messages or timers feed on each other");
    if (stage.now() - since < 1s) continue;
    since = stage.now();
    tasks = 0;
  }
}

void Cluster::run_to_the_end() {
  run_until(scenario.heal_at);
  stage.trace("the network is healed");
  network.heal();
  for (Duration time = scenario.heal_at; !is_over(); run_until(time += 250ms)) {
    // A root may wait out one timeout in a move and then retire, and its successor counts anew.
    // Nodes without ranks wait three before they give up on the rest.
    const int timeouts = !may_stop() ? 0 : any_rank_runs() ? 2 : 4;
    const Duration allowance = time_to_finish + timeouts * scenario.spec.node_timeout;
    const Instant last_fault = std::max(Instant(scenario.heal_at), last_hang_ends);
    require(Instant(time) < last_fault + allowance, "the job hangs, {:g} s after the last fault",
            to_seconds(allowance));
  }
}

}  // namespace ferry::simulator
