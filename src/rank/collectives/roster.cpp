#include "rank/collectives/roster.h"

#include <algorithm>
#include <map>

namespace ferry::rank::collectives {

Roster::Roster(std::uint64_t own_id, std::vector<Seat> all_seats, int own_rank)
    : id(own_id), seats(std::move(all_seats)), rank(own_rank) {
  std::map<std::uint64_t, int> team_by_board;
  for (int each = 0; each < size(); ++each) {
    team_by_board.erase(0);  // a rank without a seat is a team of its own
    const auto [entry, is_new] = team_by_board.try_emplace(seats[each].board, team_count());
    std::vector<int>& members = is_new ? teams.emplace_back() : teams[entry->second];
    team_of.push_back(entry->second);
    place_of.push_back(static_cast<int>(members.size()));
    members.push_back(each);
  }
  const auto [smallest, largest] = std::ranges::minmax_element(teams, {}, &std::vector<int>::size);
  smallest_team_size = static_cast<int>(smallest->size());
  largest_team_size = static_cast<int>(largest->size());
  team = team_of[rank];
  place = place_of[rank];
}

}  // namespace ferry::rank::collectives
