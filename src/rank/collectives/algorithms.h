// The collectives themselves. Each takes its arguments from the member's call. All ranks of a team
// go through the same steps, whatever their roles.
#pragma once

#include "rank/collectives/member.h"

namespace ferry::rank::collectives {

// Where each rank sends to every other team, more teams than this are left to the MPI library,
// whose algorithms take fewer messages.
constexpr int direct_teams_max = 16;

Task carry_out(Member& member);

// rooted.cpp
Task broadcast(Member& member);
Task gather(Member& member);
Task scatter(Member& member);
int speaker_of(const Call& rooted, int team);

// reduce_to_root.cpp
Task reduce_to_root(Member& member);

// short_calls.cpp: one rank of each team collects for it.
bool is_short_allgather(const Call& call);
bool is_short_reduction(const Call& call);
Task short_allgather(Member& member);  // without blocks, it is a barrier
Task short_reduction(Member& member);

// shared_rounds.cpp: the first ranks of each team share the messages.
Task reduction_in_rounds(Member& member);

// In the others, all ranks share the work.
Task long_allgather(Member& member);
Task long_reduction(Member& member);
bool is_bundled(const Call& all_to_all);
Task all_to_all(Member& member);

}  // namespace ferry::rank::collectives
