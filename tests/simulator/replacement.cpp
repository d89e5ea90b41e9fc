// A node whose old agent comes back after a new one has taken its place.
#include "simulator/agent.h"

namespace ferry::simulator {

void Cluster::replace(NodeId node, Duration delay) {
  if (agent(node) == nullptr || !agent(node)->residents.empty() || old_agent(node) != nullptr)
    return;
  stage.trace("node {} stands still, and loses its address", node);
  note_lost(node);
  network.power[node] = Power::off;
  agent(node)->actor->pause();
  replacements_[node] = {std::move(agents_[node]), delay};
}

// A root that has no record of the old agent cannot name it, so that agent does not go on here.
void Cluster::offer(const protocol::tree::Absent& absent) {
  const NodeId node = absent.node;
  Agent* old = old_agent(node);
  if (old == nullptr || job_exit_ || std::exchange(replacements_.at(node).offered, true)) return;
  stage.trace("node {} has a new agent", node);
  network.power[node] = Power::on;
  agents_[node] = std::make_unique<Agent>(*this, node, absent.predecessors);
  agent(node)->tree.note_replaced(absent.replaced);
  const Duration delay = replacements_.at(node).delay;
  const bool is_named = std::ranges::count(absent.predecessors, old->incarnation) > 0;
  if (!is_named || stage.now() + delay > Instant(scenario.heal_at)) return end_old_agent(node);
  ++stage.tally["faults: returns of a replaced agent"];
  stage.scheduler.after(delay, [actor = old->actor] { actor->wake(); });
}

// A restart stands for an offer too, which comes from a tree that has ranks.
std::vector<protocol::tree::Identity> Cluster::replaced_agents_in_offer() const {
  std::vector<protocol::tree::Identity> named;
  for (const auto& [node, replacement] : replacements_) {
    const protocol::tree::Identity old{node, replacement.old_agent->incarnation};
    const auto knows = [&](const auto& each) {
      return each && !each->residents.empty() && each->tree.is_replaced(old);
    };
    if (std::ranges::any_of(agents_, knows)) named.push_back(old);
  }
  return named;
}

void Cluster::on_superseded(const Agent& agent) {
  require(&agent == old_agent(agent.self), "the only agent of node {} takes itself for replaced",
          agent.self);
  ++stage.tally["replaced agents that left"];
  stage.scheduler.after(0s, [this, node = agent.self] { end_old_agent(node); });
}

void Cluster::disconnect(NodeId node, protocol::tree::Identity old) {
  const Agent* agent = old_agent(old.node);
  if (agent != nullptr && agent->incarnation == old.incarnation)
    replacements_.at(old.node).called.erase(node);
}

Agent* Cluster::old_agent(NodeId node) {
  const auto found = replacements_.find(node);
  return found != replacements_.end() ? found->second.old_agent.get() : nullptr;
}

// A stream always goes to the node's address.
Agent* Cluster::find_receiver(NodeId from, NodeId to, const Packet& packet) {
  const bool goes_to_old = old_agent(to) != nullptr && replacements_.at(to).called.contains(from) &&
                           !std::holds_alternative<MoveHeartbeat>(packet);
  return goes_to_old ? old_agent(to) : agent(to);
}

void Cluster::end_old_agent(NodeId node) {
  Agent* old = old_agent(node);
  if (old == nullptr) return;
  host_died_ |= !old->residents.empty();
  note_witness_lost(node);
  old->kill_ranks();
  replacements_.erase(node);
}

}  // namespace ferry::simulator
