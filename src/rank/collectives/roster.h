// Who takes part in the collectives of one communicator. Those of its ranks that share a node are a
// team. All ranks have the same roster. It may be out of date, which costs time and nothing else.
#pragma once

#include <span>
#include <vector>

#include "protocol/ids.h"

namespace ferry::rank::collectives {

// A rank's part of the memory that its team shares; see board.h.
struct Seat {
  std::uint64_t board = 0;  // a random number; 0 if the rank has no seat
  std::uint32_t number = 0;
  Rank rank = 0;  // in the job
};

// Of one rank. Each has a board, which takes up to half a mebibyte for each rank.
constexpr std::size_t rosters_max = 16;

// Here a rank is one of the communicator, and a place is a rank's index in its team. The rank at
// place 0 leads the team.
struct Roster {
  Roster(std::uint64_t own_id, std::vector<Seat> all_seats, int own_rank);

  int size() const { return static_cast<int>(seats.size()); }
  int team_count() const { return static_cast<int>(teams.size()); }
  // The team that comes `distance` after this rank's, in a circle. The distance may be negative.
  int team_at(int distance) const { return (team + distance + team_count()) % team_count(); }
  std::span<const int> ranks_at(int distance) const { return teams[team_at(distance)]; }
  std::span<const int> mates() const { return teams[team]; }
  int mate_count() const { return static_cast<int>(mates().size()); }

  std::uint64_t id;  // above 0, and of no other roster in the job
  std::vector<Seat> seats;
  std::vector<std::vector<int>> teams;  // each in the order of its ranks
  std::vector<int> team_of;
  std::vector<int> place_of;
  int smallest_team_size = 0;
  int largest_team_size = 0;
  int rank;
  int team = 0;
  int place = 0;
};

}  // namespace ferry::rank::collectives
