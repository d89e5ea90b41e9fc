// Sends the short messages that a node's ranks have for another node in few writes
// (journal/bundles.md).
//
// At the end of a burst, a rank puts its frames into the node's boxes, and then empties those
// boxes. Ranks that do the same, or that wait, take boxes too. So no frame waits for a rank that
// computes. A box goes on a direct link to one of its addressees, who passes the other frames on
// within its node.
#pragma once

#include <string>

#include "link/boxes.h"
#include "protocol/channel/channels.h"
#include "rank/engine/batching.h"

namespace ferry::rank {

class Bundles {
 public:
  using Address = protocol::channel::DetourAddress;

  Bundles(protocol::channel::Channels& channels, Batching& batching, Rank self, std::uint32_t size,
          std::pmr::memory_resource& memory);

  // A rank bundles nothing until it has its node's boxes.
  void arrive(NodeId node, link::Boxes boxes);
  void leave();

  // For direct TCP links.
  void note_link(Rank peer, NodeId node) { peers_[peer] = {.node = node, .has_link = true}; }
  void forget_link(Rank peer) { peers_[peer] = {}; }

  // Call these around each message on such a link. The first returns whether it may be bundled.
  bool begin_message(Rank peer, std::size_t bytes);
  void end_message();

  // As in channel::Host.
  bool take(const Address& address, std::span<const ByteView> frame);
  void note_late(Rank peer) { peers_[peer].points = 0; }
  void note_arrival(ByteView bundle) { arrived_.append(as_text(bundle)); }

  // Call the first before the links are read, the second afterwards, and the third if they had
  // nothing. Those two return whether they have done anything.
  void end_burst() {
    if (!burst_.empty()) send_and_review();
  }
  bool pass_on() { return !arrived_.empty() && pass_on_arrived(); }
  bool help() { return helps_left_ > 0 && send_a_mates_frames(); }

 private:
  struct Peer {
    NodeId node = 0;
    std::uint8_t points = 0;  // for bundles
    bool has_link = false;
    bool is_in_burst = false;  // true if it is in burst_, unless the link has changed
  };
  // Another node, to which this rank has sent bundles.
  struct Destination {
    NodeId node;
    link::Box* box;  // may be null
    std::pmr::string held;
    std::uint64_t declined_version = 0;  // of the box, when this rank had no link for it
    bool has_own_frames = false;         // in the box, unless another rank has taken them
  };

  Destination& destination_for(NodeId node);
  void send_and_review();
  void review_burst();
  void send_held();
  void stop_holding();
  bool send_box(Destination& destination);
  std::optional<Rank> choose_addressee(NodeId node, ByteView bundle) const;
  bool send_a_mates_frames();
  bool pass_on_arrived();

  protocol::channel::Channels& channels_;
  Batching& batching_;
  const Rank self_;
  NodeId node_ = 0;
  std::optional<link::Boxes> boxes_;
  std::pmr::vector<Peer> peers_;
  std::pmr::vector<Destination> destinations_;
  std::pmr::vector<Rank> burst_;  // the peers that have got short messages since the last poll
  Burst bundled_;
  bool takes_this_message_ = false;
  bool expects_more_ = false;
  bool is_holding_ = false;
  int lateness_ = 0;
  Instant suspended_until_;
  unsigned helps_left_ = 0;  // polls in which this rank still looks at the boxes
  std::pmr::string taken_;   // from a box
  std::pmr::string arrived_;
};

}  // namespace ferry::rank
