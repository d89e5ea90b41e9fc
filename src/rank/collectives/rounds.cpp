#include "rank/collectives/rounds.h"

#include "rank/collectives/subtrees.h"

namespace ferry::rank::collectives {
namespace {

// The teams in the order of their first operands in the tree, so that neighbours share subtrees.
struct Row {
  Row(const Roster& roster, const Tree& top, std::span<const int> first_partials)
      : position_of_partial(first_partials.back()) {
    std::vector<int> begun_with;  // for each subtree on the stack, its first entry
    std::vector<int> length_from(top.size());
    for (int index = 0; index < std::ssize(top); ++index) {
      top[index] == combine_two ? begun_with.pop_back() : begun_with.push_back(index);
      length_from[begun_with.back()] = index - begun_with.back();
    }
    for (std::size_t index = 0; index < top.size(); ++index) {
      const auto found = std::ranges::lower_bound(first_partials, top[index]);
      if (*found != top[index]) continue;
      std::fill(position_of_partial.begin() + found[0], position_of_partial.begin() + found[1],
                static_cast<int>(teams.size()));
      teams.push_back(static_cast<int>(found - first_partials.begin()));
      subtree_lengths.push_back(length_from[index]);
    }
    own = position_of_partial[first_partials[roster.team]];
  }

  // Near the middle, and where a large subtree begins, so that each half has few partial results.
  int cut_between(int first, int end) const {
    const int third = (end - first + 2) / 3;
    const auto merit = [&](int cut) {
      return std::pair(subtree_lengths[cut], -std::abs(first + end - 2 * cut));
    };
    int best = first + third;
    for (int cut = best + 1; cut <= end - third; ++cut)
      best = merit(cut) > merit(best) ? cut : best;
    return best;
  }

  std::vector<int> teams;
  std::vector<int> subtree_lengths;  // of the largest that begins with each team's first operand
  std::vector<int> position_of_partial;
  int own = 0;  // the position of this rank's team
};

// The groups between two rounds.
struct Groups {
  Groups(const Row& row, const Tree& top, std::vector<int> first_positions)
      : bounds(std::move(first_positions)), partial_counts(count()) {
    std::vector<int> owners = row.position_of_partial;
    for (int& owner : owners) owner = group_at(owner);
    partials = cut_by_owner(top, owners);
    for (const Subtree& each : partials) ++partial_counts[each.owner];
  }

  int count() const { return static_cast<int>(bounds.size()) - 1; }
  int size_of(int group) const { return bounds[group + 1] - bounds[group]; }
  int group_at(int position) const {
    return static_cast<int>(std::ranges::upper_bound(bounds, position) - bounds.begin()) - 1;
  }

  std::vector<int> bounds;  // for each group and the end: its first position in the row
  std::vector<int> partial_counts;
  std::vector<Subtree> partials;
};

std::vector<int> halved(const Row& row, std::span<const int> bounds) {
  std::vector<int> finer{0};
  for (const int end : bounds.subspan(1)) {
    if (end - finer.back() > 1) finer.push_back(row.cut_between(finer.back(), end));
    finer.push_back(end);
  }
  return finer;
}

// Two teams have one message to exchange, so they need no second speaker.
int speakers_of(const Roster& roster, int team) {
  return std::min(roster.team_count() == 2 ? 1 : 3, static_cast<int>(roster.teams[team].size()));
}

// Where two groups differ in size, the teams of the smaller one send more than once.
Exchange exchange_with(const Roster& roster, const Row& row, const Groups& groups, int other,
                       int speaker) {
  const auto rank_at = [&](int offset) {
    const int team = row.teams[groups.bounds[other] + offset];
    return roster.teams[team][speaker % speakers_of(roster, team)];
  };
  const int own = groups.group_at(row.own);
  const int own_offset = row.own - groups.bounds[own];
  Exchange exchange{groups.partial_counts[other], rank_at(own_offset % groups.size_of(other))};
  for (int offset = own_offset; offset < groups.size_of(other); offset += groups.size_of(own))
    exchange.destinations.push_back(rank_at(offset));
  return exchange;
}

// Two groups take the same speaker for each other, so that one link carries both messages.
Round plan_round(const Roster& roster, const Row& row, const Groups& before, const Groups& after) {
  const int own = before.group_at(row.own);
  const int joined = after.group_at(row.own);
  const int first = before.group_at(after.bounds[joined]);
  const int speakers = speakers_of(roster, roster.team);
  Round round{before.partial_counts[own], std::vector<std::vector<Exchange>>(speakers)};
  std::vector<int> next_numbers(before.count());
  int numbered = round.own_partial_count;
  for (int place = 0; place < speakers; ++place) {
    for (int other = first; before.bounds[other] < after.bounds[joined + 1]; ++other) {
      const int speaker = ((other - first) ^ (own - first)) - 1;
      if (other == own || speaker % speakers != place) continue;
      round.by_speaker[place].push_back(exchange_with(roster, row, before, other, speaker));
      next_numbers[other] = numbered;
      numbered += before.partial_counts[other];
    }
  }
  for (const Subtree& whole : after.partials) {
    if (whole.owner == joined)
      round.merges.push_back(tree_above(whole, before.partials, next_numbers));
  }
  return round;
}

int most_operands(const Groups& before, const Groups& after) {
  std::vector<int> operands(after.count());
  for (int group = 0; group < before.count(); ++group)
    operands[after.group_at(before.bounds[group])] += before.partial_counts[group];
  return std::ranges::max(operands);
}

}  // namespace

Rounds plan_rounds(const Roster& roster, const Tree& top, std::span<const int> first_partials) {
  const Row row(roster, top, first_partials);
  Rounds rounds;
  Groups after(row, top, {0, roster.team_count()});
  while (after.count() < roster.team_count()) {
    Groups before(row, top, halved(row, halved(row, after.bounds)));
    rounds.operands_max = std::max(rounds.operands_max, most_operands(before, after));
    if (after.size_of(after.group_at(row.own)) > 1)
      rounds.own.insert(rounds.own.begin(), plan_round(roster, row, before, after));
    after = std::move(before);
  }
  return rounds;
}

}  // namespace ferry::rank::collectives
