// Durations: links that pass through the nodes' relays.
#pragma once

#include "base/time.h"

namespace ferry::timeouts {

// The interval at which a rank repeats its unanswered calls. One is lost only if a trunk breaks, or
// if its callee leaves at that moment.
constexpr Duration relayed_call_repeat = 1s;
// While one rank dials a peer that the relay cannot reach, the node's others call again for this
// long. That dial finds the peer's new node for all of them.
constexpr Duration relay_search = 1s;
// How long after that all of them dial that peer themselves.
constexpr Duration relay_search_failed = 10s;
// The limit for making a trunk. The ranks then dial directly, and so find out what is wrong.
constexpr Duration trunk_answer = 8s;
// How long links to a node are direct after its trunk has failed. It outlasts the three silent
// links that show a wrong MTU.
constexpr Duration trunk_avoided = 20s;
// A trunk that ends sooner than this counts as failed, so that one that keeps breaking cannot spin.
constexpr Duration trunk_life_min = 1s;
// How long a rank's packets wait behind a full trunk that takes nothing.
constexpr Duration trunk_stall = 50ms;

}  // namespace ferry::timeouts
