// Drains and moves, in each of a node's three parts: source, destination and witness.
#pragma once

#include "agent/commands.h"
#include "agent/switchboard/switchboard.h"
#include "base/stream.h"

namespace ferry::agent {

class Moves {
 public:
  Moves(Context& context, Ranks& ranks, Output& output, Tree& tree, Switchboard& switchboard,
        Commands& commands);
  ~Moves();

  void on_rank_message(Rank rank, const protocol::FromRank& message);
  void on_rank_change(Rank rank);
  void on_stream(NodeId caller, std::uint64_t ticket, std::unique_ptr<Stream> stream);

  // Fills in the cordon, the free slots and memory, and the moves under way.
  void describe(protocol::NodeReport& report) const;
};

}  // namespace ferry::agent
