// How the teams of a short reduction come to its result (journal/shared-rounds.md).
//
// At first each team is a group. In a round, up to four groups become one: each team gets the
// partial results of the other three, and computes the subtrees that the new group has whole. The
// first ranks of a team are its speakers, and each exchanges with one of the other groups.
#pragma once

#include "rank/collectives/arithmetic.h"

namespace ferry::rank::collectives {

// What a speaker does for one of the other groups. Peers are ranks.
struct Exchange {
  int partial_count = 0;  // that come from `source`
  int source = 0;
  std::vector<int> destinations;  // of the own group's partial results
};

struct Round {
  int own_partial_count = 0;
  std::vector<std::vector<Exchange>> by_speaker;
  // For each partial result of the new group. Operands are the own group's partial results, and
  // then those of each exchange.
  std::vector<Tree> merges;
};

struct Rounds {
  std::vector<Round> own;  // of this rank's team
  int operands_max = 0;    // in any round of any team
};

// `top` and `first_partials` are those of a Plan for several teams.
Rounds plan_rounds(const Roster& roster, const Tree& top, std::span<const int> first_partials);

}  // namespace ferry::rank::collectives
