// What passes between the two nodes of ranks that waves have parted, on Topic::recall. Any message
// may be lost, repeated or delayed.
#pragma once

#include <functional>
#include <optional>
#include <variant>

#include "protocol/move/orders.h"

namespace ferry::protocol::drain {

struct RecalledRank {
  Rank rank = 0;
  Epoch epoch = 0;  // in which it arrived, so that an old message cannot move it
  bool operator==(const RecalledRank&) const = default;
};

// The node that has the ranks gives itself an order to move them, unless it has one already.
struct Recall {
  std::vector<RecalledRank> ranks;
  std::vector<std::string> accepted;
  bool is_urgent = false;  // ranks may be waiting at a gate

  // `epoch_here` gives nothing for a rank that does not run here.
  std::vector<Rank> ranks_to_move(
      const std::function<std::optional<Epoch>(Rank)>& epoch_here) const {
    std::vector<Rank> found;
    for (const auto& [rank, epoch] : ranks) {
      if (epoch_here(rank) == epoch) found.push_back(rank);
    }
    return found;
  }

  move::MoveOptions options_for(NodeId caller) const {
    return {.only = {caller},
            .cause = cause,
            .accepted = accepted,
            .method = is_urgent ? move::Method::stop_and_copy : move::Method::precopy,
            .oversubscribe = true};
  }

  // The options have no field for this, since agents of other releases must be able to read them.
  static constexpr const char* cause = "the other ranks of its node could not follow";
  static bool has_given(const move::MoveOptions& options) { return options.cause == cause; }
};

struct RecallEnded {
  std::vector<RecalledRank> ranks;  // of the Recall
  std::string failure;              // empty if none of them runs here any more
};

// From the destination, repeated while a rank waits at its gate there.
struct GateHeld {};

using RecallMessage = std::variant<Recall, RecallEnded, GateHeld>;

}  // namespace ferry::protocol::drain
