#include "agent/moves/source/group_memory_cargo.h"

#include <algorithm>

#include "image/group_memory/departure.h"

namespace ferry::agent {

std::vector<Rank> GroupMemoryCargo::owners() const {
  std::vector<Rank> ranks = transfer_.machine.roster().going_ranks();
  std::erase_if(ranks, [this](Rank rank) {
    const auto process = transfer_.node.ranks.process(rank);
    return std::ranges::count(group_, rank) == 0 || !process || process->group_memory()->is_empty();
  });
  return ranks;
}

// There is a pass only if it is to fail.
GroupCargo::Pass GroupMemoryCargo::pass(Moment moment) {
  if (moment != Moment::frozen) return {};
  std::vector<std::shared_ptr<image::GroupMemoryHoldings>> leaving;
  for (const Rank rank : owners())
    leaving.push_back(transfer_.node.ranks.process(rank)->group_memory());
  Result<> checked = image::check_no_holder_stays(leaving);
  return checked ? Pass() : [checked](image::Streams) { return checked; };
}

}  // namespace ferry::agent
