// What agents say to each other to find a rank, and at the start of a link to it.
#pragma once

#include <variant>

#include "protocol/rank_messages.h"

namespace ferry::protocol::directory {

struct RankLocation {
  Rank rank = 0;
  Location location;
  bool operator==(const RankLocation&) const = default;
};

// ---- On the mesh. Any of these may be lost.

// From a rank's new host to its holders.
struct Publish {
  RankLocation rank_location;
};

// A holder answers only if it knows a newer epoch than the asker. That may be after the next
// Publish.
struct Lookup {
  Rank rank = 0;
  Epoch known_epoch = 0;
};

struct Found {
  RankLocation rank_location;
};

// The sender is drained: use another holder.
struct Retired {};

using Message = std::variant<Publish, Lookup, Found, Retired>;

// ---- On a new link.

struct Call {
  RankLocation caller;
  RankLocation callee;  // at the location that the caller knows
  Greeting greeting;
  std::uint64_t serial = 0;   // rises with each call of an agent, so no call can be used twice
  std::uint32_t program = 0;  // the caller's MpiProgram::number
};

struct Refusal {
  // With `relayed`, the hello has come on another connection than the one that it was made for.
  enum class Reason : std::uint8_t { moved, not_here, exited, try_again, relayed };
  Reason reason = Reason::not_here;
  Location location;  // the newest that the called agent knows
};

}  // namespace ferry::protocol::directory
