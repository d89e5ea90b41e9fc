#include "rank/neighbours.h"

#include <cstdlib>
#include <set>

#include "base/text.h"
#include "protocol/rank_messages.h"

namespace ferry::rank {

bool is_neighbour(Rank rank) {
  // Never destroyed, since the service thread runs on while the process exits.
  static const auto* const neighbours = [] {
    auto* const ranks = new std::set<Rank>;
    for (const std::string_view word :
         split(std::getenv(protocol::neighbours_variable) ?: "", ",")) {
      if (const auto number = parse_number<Rank>(word)) ranks->insert(*number);
    }
    return ranks;
  }();
  return neighbours->contains(rank);
}

}  // namespace ferry::rank
