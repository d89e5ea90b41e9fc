#include "rank/collectives/algorithms.h"

#include "rank/collectives/plan.h"

namespace ferry::rank::collectives {
namespace {

using Kind = Call::Kind;

Task choose_algorithm(Member& member) {
  const Call& call = member.call;
  switch (call.kind) {
    case Kind::broadcast:
      return broadcast(member);
    case Kind::gather:
      return gather(member);
    case Kind::scatter:
      return scatter(member);
    case Kind::all_to_all:
      return all_to_all(member);
    case Kind::reduce_to_root:
      return reduce_to_root(member);
    case Kind::reduce:
      return is_short_reduction(call) ? short_reduction(member) : long_reduction(member);
    default:
      return is_short_allgather(call) ? short_allgather(member) : long_allgather(member);
  }
}

// MPI libraries buffer such a call, and programs count on that, though MPI does not promise it.
bool is_usually_buffered(const Call& call) {
  constexpr std::size_t bytes_max = 16 * kibibyte;
  const bool is_rooted = (call.kind >= Kind::broadcast && call.kind <= Kind::scatter) ||
                         call.kind == Kind::reduce_to_root;
  return is_rooted && std::max(call.in.bytes, call.out.bytes) <= bytes_max;
}

}  // namespace

bool is_worthwhile(const Call& call) {
  constexpr int direct_ranks_max = 256;
  const Roster& roster = *call.roster;
  const bool has_few_teams = roster.team_count() <= direct_teams_max;
  switch (call.kind) {
    case Kind::gather:
    case Kind::scatter:
      return has_few_teams;
    case Kind::reduce_to_root:
      return has_few_teams && is_short_reduction(call);
    case Kind::allgather:
      return has_few_teams || is_short_allgather(call);
    case Kind::all_to_all:
      return roster.size() - roster.smallest_team_size <= direct_ranks_max || is_bundled(call);
    case Kind::reduce:
      // Each partial result crosses the network.
      return is_short_reduction(call) ||
             (has_few_teams &&
              call.plan->partial_count() <= std::max(roster.team_count(), roster.size() / 2));
    default:
      return true;
  }
}

Task carry_out(Member& member) {
  member.team.set_patience(!is_usually_buffered(member.call));
  co_await choose_algorithm(member);
  co_await member.all_messages_done();
}

}  // namespace ferry::rank::collectives
