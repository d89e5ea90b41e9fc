// What an order asks the root about where its ranks should go, and the root's answer.
#pragma once

#include "protocol/fence/polls.h"
#include "protocol/move/orders.h"

namespace ferry::protocol::placement {

struct LeavingRank {
  Rank rank = 0;
  std::uint64_t memory_bytes = 0;
  std::vector<NodeId> excluded;  // nodes that have already been tried
};

// Ranks that began on one node. They go to one node if they can, even if they may be parted.
struct LeavingGroup {
  std::vector<LeavingRank> ranks;
  bool leaves_some_behind = false;     // the source runs others that began on that node
  bool has_store = false;              // so it shares its disks with no node
  bool shares_memory = false;          // some of these ranks do, so all go to one node
  bool leaves_sharers_behind = false;  // and so do others of the group, so none can go
};

// A node numbers its requests from 1. Its report names the highest whose answer it has acted on.
struct Ticket {
  Incarnation incarnation = 0;
  std::uint64_t serial = 0;
  bool operator==(const Ticket&) const = default;
};

struct Request {
  NodeId source = 0;
  Ticket ticket;
  std::vector<LeavingGroup> groups;
  std::vector<NodeId> only;      // empty: any node will do
  std::vector<NodeId> followed;  // the destination of each rank that the order has already sent
  std::vector<NodeId> avoided;   // chosen only if no other node has room
  bool may_part = false;         // even where the disks differ
  bool may_oversubscribe = false;
  bool all_or_none = false;
  bool dry_run = false;
  move::Assumptions assumed;
};

struct PlacedRank {
  Rank rank = 0;
  NodeId destination = 0;
  bool is_inseparable = false;    // it must not move without the rest of its group
  bool oversubscribes = false;    // the destination is to take it without a free slot
  std::vector<NodeId> witnesses;  // in the order in which to invite them
};

enum class Lack : std::uint8_t {
  slots,
  memory,
  parting,    // there is room only if the group is parted
  scattered,  // others of the group run on a node with the source's disks, and would stay there
  others,     // there is room for this rank, but not for others of the request
};

struct UnplacedRank {
  Rank rank = 0;
  Lack lack = Lack::slots;
};

struct Placement {
  std::vector<PlacedRank> placed;
  std::vector<UnplacedRank> unplaced;  // all the others of the request
  std::vector<NodeId> alternatives;    // a few that could take the first group instead, best first
  fence::NodeList node_list;
};

}  // namespace ferry::protocol::placement
