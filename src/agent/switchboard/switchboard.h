// Gives the channels of this node's ranks their links, wherever the peers run now.
#pragma once

#include "agent/context.h"
#include "agent/hosting/ranks.h"
#include "agent/tree/tree.h"

namespace ferry::agent {

class Switchboard {
 public:
  Switchboard(Context& context, Ranks& ranks, Tree& tree);
  ~Switchboard();

  void dial(Rank caller, const protocol::Dial& dial);
  void answer(Fd socket, ByteView unchecked_hello);

  // Before Flush, and at the destination from the start of a move: drops the rank's own dials, and
  // keeps calls to it waiting until one of the three below.
  void hold(Rank rank);
  void release(Rank rank);  // after Resume: the rank is here still, or will not come after all
  void departed(Rank rank, Location now);

  // After Resume at the destination. Publishes the new location and returns how many messages that
  // took. `peers` is what the source's known_peers() gave, so that no greeting needs a lookup.
  struct Sighting {
    Rank rank = 0;
    Location location;
  };
  std::uint32_t arrived(Rank rank, std::span<const Sighting> peers);
  std::vector<Sighting> known_peers(Rank rank) const;

  // A drained node holds no shard of the directory.
  void retire();
  void rejoin();
};

}  // namespace ferry::agent
