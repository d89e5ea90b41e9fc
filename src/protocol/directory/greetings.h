// The greetings among ranks that arrive together. Both ends of each of their channels greet, so the
// first greeting waits here for the second. The two say all that a call and its answer would.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "protocol/rank_messages.h"

namespace ferry::protocol::directory {

class Greetings {
 public:
  using ByCaller = std::map<Rank, Greeting>;

  void expect(Rank rank) { waiting_.try_emplace(rank); }

  // False unless both ranks are still expected to greet.
  bool keep(Rank caller, const Dial& dial);

  // The greeting from `caller` that waits for `peer`.
  std::optional<Greeting> take(Rank caller, Rank peer);

  // The rank will greet nobody else. Returns the greetings that have waited for it in vain.
  ByCaller end(Rank rank);

  void drop_those_of(Rank caller);

 private:
  std::map<Rank, ByCaller> waiting_;  // has exactly the ranks that are expected
};

}  // namespace ferry::protocol::directory
