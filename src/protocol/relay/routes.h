// Decides for one rank which of its links are direct, and which pass through the relays.
//
// A direct link takes a call between two agents, a descriptor, and a system call for each write. A
// relayed one takes none of these, but each message waits for two more threads. So a rank's first
// links are direct, and the others begin relayed. A relayed link becomes direct once enough of its
// messages would have been better off that way.
#pragma once

#include <memory_resource>
#include <span>
#include <vector>

#include "protocol/ids.h"

namespace ferry::protocol::relay {

class Routes {
 public:
  Routes(Rank self, std::uint32_t size, std::pmr::memory_resource& memory);

  void arrive(NodeId node, std::uint32_t ranks_on_node);
  // The first greetings after a move are direct, since an agent joins those that cross at once.
  void leave();

  std::size_t first_direct_links() const;
  bool relays(Rank peer, bool has_enough_direct_links) const;
  void choose(Rank peer, bool is_relayed);
  void note_link(Rank peer, NodeId node, bool is_relayed);

  // A burst is all that the program sends between two polls. Leave out messages on rings and RDMA.
  void note_message(Rank peer, std::size_t bytes);
  bool has_burst() const { return !burst_.empty(); }

  // Returns the peers whose links should become direct. That is valid until the next call.
  std::span<const Rank> end_burst();

 private:
  enum class Route : std::uint8_t { undecided, direct, relayed };
  struct Peer {
    NodeId node = 0;           // at its last link
    std::uint16_t points = 0;  // for a direct link
    Route route = Route::undecided;
    bool is_in_burst : 1 = false;       // true exactly if it is in burst_
    bool has_long_message : 1 = false;  // in this burst
  };

  std::uint32_t points_needed(Rank peer) const;
  void judge(Rank peer, bool is_in_wide_burst);

  const Rank self_;
  NodeId node_ = 0;
  std::uint32_t ranks_on_node_ = 1;
  std::pmr::vector<Peer> peers_;
  std::pmr::vector<Rank> burst_;
  std::pmr::vector<Rank> misrouted_;
};

}  // namespace ferry::protocol::relay
