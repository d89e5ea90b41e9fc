// The gates of drains in waves at both nodes, and the way back.
#include <ranges>

#include "base/overloaded.h"
#include "simulator/agent.h"

namespace ferry::simulator {

using namespace protocol;

void Moves::close_gate(const std::shared_ptr<DrainTask>& task, const std::vector<Rank>& ranks) {
  const bool may_part = stage_.dice.percent(90);
  if (may_part) {
    const Gate gate = gates_[task.get()] =
        std::make_shared<std::set<Rank>>(ranks.begin(), ranks.end());
    for (const Rank rank : ranks)
      require(closed_gates_.emplace(rank, gate).second, "rank {} gets a second gate", rank);
    cluster_.on_gate_closed(agent_.self);
    for (auto& [move, open] : cluster_.open_moves) {
      if (gate->contains(move.second)) open.group_fate = std::make_shared<Cluster::GroupFate>();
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

void Moves::open_gate(const Gate& gate) {
  if (!has_job_ended_) check_group_is_whole(gate);
  std::erase_if(closed_gates_, [&](const auto& each) { return each.second == gate; });
  ++stage_
        .tally[has_job_ended_ ? "waves: gates opened by the job's end" : "waves: groups reunited"];
}

// A rank that has committed runs at its destination, even if that has not let it go yet. The source
// may learn that all have left only after their gates have opened, and they have moved on.
void Moves::check_group_is_whole(const Gate& gate) const {
  const auto is_behind_it = [&](const Moves& host, Rank rank) {
    return host.is_gated(rank) && host.closed_gates_.at(rank) == gate &&
           !cluster_.process(rank).exited();
  };
  const bool opens_any =
      std::ranges::any_of(*gate, [&](Rank rank) { return is_behind_it(*this, rank); });
  for (const Rank rank : *gate) {
    require(!is_behind_it(*this, rank) || !is_leaving(rank),
            "the gate of rank {} opens during its move", rank);
    require(!opens_any || cluster_.process(rank).exited() || agent_.residents.contains(rank) ||
                cluster_.may_stop(),
            "node {} opens the gate of a parted group", agent_.self);
  }
  std::set<NodeId> hosts;  // a node that a rank has come back from may not know that yet
  for (NodeId node = 0; node < cluster_.scenario.spec.nodes.size(); ++node) {
    const Agent* const host = cluster_.agent(node);
    const auto runs_there = [&](Rank rank) {
      return is_behind_it(host->moves, rank) && !agent_.residents.contains(rank);
    };
    if (host != nullptr && std::ranges::any_of(*gate, runs_there)) hosts.insert(node);
  }
  require(hosts.size() <= 1 || cluster_.may_stop(), "a gated group ends on several nodes");
}

// As agent::Partings::on_arrived().
void Moves::take_gated_rank(Rank rank, NodeId source, const Gate& gate) {
  closed_gates_[rank] = gate;
  const auto is_its_own = [&](const auto& each) { return each.second == gate; };
  if (std::ranges::any_of(gates_, is_its_own)) return;
  if (std::ranges::count(arrivals_ | std::views::keys, gate) == 0)
    arrivals_.emplace_back(gate, drain::Parting::at_destination(agent_.self, source, *gate));
}

bool Moves::awaits_group(Rank rank) const {
  return std::ranges::any_of(arrivals_,
                             [rank](const auto& each) { return each.first->contains(rank); });
}

// The root would tell of a rank that has exited on another node.
void Moves::advance_partings() {
  for (auto& [gate, parting] : arrivals_) {
    drain::Parting::View view;
    for (const Rank rank : *gate) {
      const auto here = agent_.residents.find(rank);
      if (here == agent_.residents.end()) {
        if (cluster_.process(rank).exited()) parting.on_exited_elsewhere(rank);
      } else if (here->second.report.exited) {
        view.exited.insert(rank);
      } else {
        view.running[rank] = here->second.report.epoch;
      }
      if (is_leaving(rank)) view.leaving.insert(rank);
    }
    if (!parting.is_held() && stage_.dice.percent(1)) parting.on_held();
    parting.advance(view, stage_.now());
    for (const drain::Parting::Action& action : parting.take_actions()) {
      if (std::holds_alternative<drain::OpenGate>(action)) open_gate(gate);
      if (const auto* hold = std::get_if<drain::Parting::ReportHold>(&action))
        cluster_.post(agent_, hold->to, drain::RecallMessage(drain::GateHeld{}));
    }
  }
  std::erase_if(arrivals_, [](const auto& each) {
    return each.second.state() == drain::Parting::State::over;
  });
  for (const auto& [rank, gate] : closed_gates_) {
    require(cluster_.process(rank).exited() || awaits_group(rank) ||
                std::ranges::count(gates_ | std::views::values, gate) > 0,
            "nobody will open the gate of rank {} on node {}", rank, agent_.self);
  }
}

// The ranks get their SIGTERM next, and must be able to save their state.
void Moves::on_job_end() {
  has_job_ended_ = true;
  for (const auto& task : tasks_) {
    task->on_job_end();
    for (const drain::Action& action : task->take_actions()) {
      if (std::holds_alternative<drain::OpenGate>(action) && gates_.contains(task.get()))
        open_gate(gates_.extract(task.get()).mapped());
    }
  }
  for (auto& [gate, parting] : arrivals_) parting.on_job_end();
  advance_partings();
  require(gates_.empty() && arrivals_.empty(), "the job ends with a gate closed on node {}",
          agent_.self);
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
  tasks_.back()->serve_recall(recall);
  recalls_[from] = {tasks_.back().get(), recall};
}

void Moves::answer_recall(const DrainTask& task, const move::Completion& completion) {
  std::erase_if(recalls_, [&](const auto& entry) {
    const auto& [caller, order] = entry;
    if (order.first != &task) return false;
    cluster_.post(agent_, caller,
                  drain::RecallMessage(drain::RecallEnded{order.second.ranks, completion.failure,
                                                          completion.outcomes}));
    return true;
  });
}

bool Moves::awaits_return_of(Rank rank) const {
  return std::ranges::any_of(tasks_,
                             [rank](const auto& task) { return task->awaits_return_of(rank); });
}

}  // namespace ferry::simulator
