// A short reduction in which a rank waits only for those that give it data. Each team's speaker
// computes the team's partial results, and the root the rest.
#include "rank/collectives/algorithms.h"
#include "rank/collectives/partials.h"

namespace ferry::rank::collectives {

Task reduce_to_root(Member& member) {
  const Call& call = member.call;
  const Roster& roster = member.roster();
  const Plan& plan = *call.plan;
  const std::size_t bytes = call.in.bytes;
  member.outcome.bytes = bytes;
  if (const int speaker = speaker_of(call, roster.team); speaker != roster.rank) {
    co_await member.room_for(bytes);
    member.post(call.in[0], member.address(roster.place_of[speaker], 1, bytes));
    member.team.end_step();
    co_return;
  }

  const Scratch partials(member.memory(), plan.partial_count() * bytes);
  const auto partials_of = [&](int team) {
    return partials.all().subspan(plan.first_partials[team] * bytes,
                                  plan.partial_count_of(team) * bytes);
  };
  co_await member.posts_from_first(roster.mate_count());
  compute_partials(member, 0, partials_of(roster.team).first(bytes), bytes);
  member.team.end_step();
  if (call.root != roster.rank) member.send(call.root, partials_of(roster.team));
  for (int distance = 1; call.root == roster.rank && distance < roster.team_count(); ++distance)
    member.receive(roster.ranks_at(distance).front(), partials_of(roster.team_at(distance)));
  co_await member.all_messages_done();
  if (call.root != roster.rank) co_return;

  Operands operands(plan.partial_count(), &member.memory());
  for (std::size_t number = 0; number < operands.size(); ++number)
    operands[number] = partials.at(number * bytes);
  evaluate(*plan.arithmetic, plan.top, operands, call.out[0]);
}

}  // namespace ferry::rank::collectives
