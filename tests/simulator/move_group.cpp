// The moves that commit together, at both ends.
#include "protocol/group.h"
#include "protocol/move/group_commit.h"
#include "simulator/agent.h"

namespace ferry::simulator {

using namespace protocol;

// Of the moves that a task has just started.
void Moves::form_groups() {
  std::map<NodeId, std::vector<Outgoing*>> by_destination;
  for (auto& [id, move] : outgoing_) {
    if (move.task && !move.group) by_destination[move.machine.plan().destination].push_back(&move);
  }
  for (const auto& [destination, members] : by_destination) {
    const auto group = std::make_shared<MoveGroup>();
    std::map<GroupId, std::shared_ptr<Cluster::GroupFate>> fates;
    for (Outgoing* member : members) {
      const Source::Plan& plan = member->machine.plan();
      member->group = group;
      group->add(plan.rank, plan.id);
      if (member->is_inseparable) group->make_inseparable(plan.rank);
      if (!must_stay_together(destination)) continue;
      require_whole_group(plan.rank, members);
      auto& fate = fates[group_of(cluster_.scenario.spec, plan.rank)];
      if (!fate) fate = std::make_shared<Cluster::GroupFate>();
      cluster_.open_moves.at(plan.id).group_fate = fate;
    }
  }
}

bool Moves::must_stay_together(NodeId destination) const {
  return cluster_.scenario.disks_of(agent_.self) != cluster_.scenario.disks_of(destination);
}

void Moves::require_whole_group(Rank rank, const std::vector<Outgoing*>& members) const {
  const JobSpec& spec = cluster_.scenario.spec;
  for (const auto& [other, resident] : agent_.residents) {
    const auto takes_it = [wanted = other](const Outgoing* move) {
      return move->machine.plan().rank == wanted;
    };
    require(resident.report.exited || group_of(spec, other) != group_of(spec, rank) ||
                std::ranges::any_of(members, takes_it),
            "rank {} leaves for other disks without rank {} of its group", rank, other);
  }
}

void Moves::follow_group(Outgoing& move) {
  MoveGroup& group = *move.group;
  const Rank rank = move.machine.plan().rank;
  if (const std::string parting = group.describe_parting(); !parting.empty())
    agent_.stop_job(parting);
  if (const std::string reason = group.reason_to_stay(rank); !reason.empty())
    return move.machine.on_companion_stayed(reason, stage_.now());
  if (const std::string reason = group.reason_to_abort(rank); !reason.empty())
    return move.machine.abort(reason, move::RetryPolicy::with_others, stage_.now());
  if (!move.awaits_group || !group.is_alive(rank)) return;
  const std::set<Rank> companions = group.companions_of(rank);
  if (!group.have_reached(companions, MoveGroup::Step::ready)) return;
  move.awaits_group = false;
  move.machine.on_copied(stage_.now(), group.enter_vote(rank, companions));
}

void Moves::decide_arrivals() {
  move::Arrivals arrivals;
  for (const auto& [id, move] : incoming_) arrivals[id] = &move.machine;
  for (const move::Verdict& verdict : move::decide(arrivals))
    verdict.apply_to(incoming_.at(verdict.move).machine, stage_.now());
}

}  // namespace ferry::simulator
