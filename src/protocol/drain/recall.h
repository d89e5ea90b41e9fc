// What passes between the two nodes of ranks that waves have parted, on Topic::recall. Any message
// may be lost, repeated or delayed.
#pragma once

#include <functional>
#include <optional>
#include <variant>

#include "base/loss.h"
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
  bool is_gated = false;  // so ranks may be waiting

  // `epoch_here` gives nothing for a rank that does not run here.
  std::vector<Rank> ranks_to_move(
      const std::function<std::optional<Epoch>(Rank)>& epoch_here) const {
    std::vector<Rank> found;
    for (const auto& [rank, epoch] : ranks) {
      if (epoch_here(rank) == epoch) found.push_back(rank);
    }
    return found;
  }

  // The caller has held all these ranks, so neither its slots nor their past peaks may refuse them.
  move::MoveOptions options_for(NodeId caller) const {
    move::MoveOptions options{
        .only = {caller},
        .cause = cause,
        .accepted = accepted,
        .method = is_gated ? move::Method::stop_and_copy : move::Method::precopy,
        .oversubscribe = true};
    options.accepted.emplace_back(name_of(Loss::peak_memory));
    return options;
  }

  static constexpr const char* cause = "the other ranks of its node could not follow";
};

struct RecallEnded {
  std::vector<RecalledRank> ranks;  // of the Recall
  std::string failure;              // empty if none of them waits here any more
  std::vector<move::Outcome> outcomes;
};

// From the destination, repeated while a rank waits at its gate there.
struct GateHeld {};

using RecallMessage = std::variant<Recall, RecallEnded, GateHeld>;

}  // namespace ferry::protocol::drain
