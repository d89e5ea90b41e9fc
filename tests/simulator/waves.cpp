// The gates of drains in waves, and the way back.
#include "base/overloaded.h"
#include "simulator/agent.h"

namespace ferry::simulator {

using namespace protocol;

void Moves::close_gate(const std::shared_ptr<DrainTask>& task, const std::vector<Rank>& ranks) {
  const bool may_part = stage_.dice.percent(90);
  if (may_part) {
    gates_[task.get()] = ranks;
    for (const Rank rank : ranks)
      require(cluster_.gated.insert(rank).second, "rank {} gets a second gate", rank);
    for (auto& [move, open] : cluster_.open_moves) {
      if (cluster_.gated.contains(move.second))
        open.group_fate = std::make_shared<Cluster::GroupFate>();
    }
  }
  const auto asker = std::weak_ptr(task);
  agent_.later(work_time(), [may_part, asker] {
    if (const auto alive = asker.lock()) alive->on_gate_closed(may_part ? "" : "they share a file");
  });
  if (!may_part || !stage_.dice.percent(30)) return;
  agent_.later(4 * work_time() + stage_.dice.span(1ms, 30ms), [this, asker] {
    ++stage_.tally["waves: gates held"];
    if (const auto alive = asker.lock()) alive->on_gate_held();
  });
}

// A rank that has committed runs at its destination, even if that has not let it go yet.
void Moves::open_gate(const DrainTask& task) {
  const std::vector<Rank> ranks = gates_.extract(&task).mapped();
  std::set<bool> are_here;
  for (const Rank rank : ranks) {
    require(!is_leaving(rank), "the gate of rank {} opens during its move", rank);
    if (!cluster_.process(rank).exited()) are_here.insert(agent_.residents.contains(rank));
    cluster_.gated.erase(rank);
  }
  require(are_here.size() <= 1 || cluster_.may_stop(), "node {} opens the gate of a parted group",
          agent_.self);
  std::set<NodeId> hosts;  // a node that a rank has come back from may not know that yet
  for (NodeId node = 0; node < cluster_.scenario.spec.nodes.size(); ++node) {
    const Agent* const host = cluster_.agent(node);
    const auto runs_there = [&](Rank rank) {
      return host->residents.contains(rank) && !agent_.residents.contains(rank) &&
             !cluster_.process(rank).exited();
    };
    if (host != nullptr && std::ranges::any_of(ranks, runs_there)) hosts.insert(node);
  }
  require(hosts.size() <= 1 || cluster_.may_stop(), "a gated group ends on several nodes");
  ++stage_.tally["waves: groups reunited"];
}

void Moves::check_wave_freezes_alone(const Outgoing& wave) const {
  for (const auto& [id, other] : outgoing_) {
    const auto is_frozen = [](const auto& each) { return each.second.flush_sent; };
    require(other.task != wave.task || std::ranges::none_of(other.ranks, is_frozen),
            "two waves are frozen together");
  }
}

void Moves::receive(NodeId from, const drain::RecallMessage& message) {
  if (agent_.has_ended()) return;
  std::visit(Overloaded{[&](const drain::Recall& it) { recall(from, it); },
                        [&](const drain::RecallEnded& it) {
                          for (const auto& task : tasks_) task->on_recall_ended(from, it);
                        },
                        [&](drain::GateHeld) {
                          for (const auto& task : tasks_) task->on_gate_held();
                        }},
             message);
}

void Moves::recall(NodeId from, const drain::Recall& recall) {
  if (recalls_.contains(from)) return;
  const std::vector<Rank> ranks = recall.ranks_to_move([this](Rank rank) -> std::optional<Epoch> {
    const auto found = agent_.residents.find(rank);
    if (found == agent_.residents.end() || found->second.report.exited) return std::nullopt;
    return found->second.report.epoch;
  });
  if (!ranks.empty()) ++stage_.tally["waves: ranks recalled"];
  order(ranks, recall.options_for(from));
  recalls_[from] = {tasks_.back().get(), recall};
}

void Moves::answer_recall(const DrainTask& task, const std::string& failure) {
  std::erase_if(recalls_, [&](const auto& entry) {
    const auto& [caller, order] = entry;
    if (order.first != &task) return false;
    cluster_.post(agent_, caller,
                  drain::RecallMessage(drain::RecallEnded{order.second.ranks, failure}));
    return true;
  });
}

bool Moves::awaits_return_of(Rank rank) const {
  return std::ranges::any_of(tasks_,
                             [rank](const auto& task) { return task->awaits_return_of(rank); });
}

}  // namespace ferry::simulator
