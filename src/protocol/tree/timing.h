// The tree's clockwork, all derived from the job's node timeout.
#pragma once

#include <algorithm>

#include "base/time.h"

namespace ferry::protocol::tree {

struct Timing {
  explicit Timing(Duration node_timeout)
      : timeout(node_timeout),
        heartbeat(std::clamp<Duration>(timeout / 16, 50ms, 1s)),
        silence(std::min<Duration>(4 * heartbeat, 3s)) {}

  Duration timeout;
  Duration heartbeat;
  Duration silence;  // after which parent and child give each other up; that costs only time

  // How long a rank may be missing. A host that is back just within the timeout still has to find
  // its way into the tree.
  Duration loss = timeout + silence;

  // The same, for a rank whose first node has not been heard of yet.
  Duration launch = std::max<Duration>(loss, 30s);

  // How long nodes without ranks wait to be joined to the job again.
  Duration patience = std::max<Duration>(3 * timeout, 10s);

  Duration hurry = 50ms;         // between ticks, while somebody waits
  Duration answer = 300ms;       // the longest that the root holds a question back
  Duration death_grace = 500ms;  // for a destination to claim the rank of a dead source
};

}  // namespace ferry::protocol::tree
