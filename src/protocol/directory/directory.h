// One agent's part in the directory of rank locations. The agent publishes the ranks that arrive,
// looks up the ranks that it cannot reach, and holds a shard of the directory for other agents. No
// message is acknowledged: lookups are repeated, and the root of the tree knows any location that
// the holders have missed.
#pragma once

#include <map>
#include <set>

#include "protocol/directory/actions.h"
#include "protocol/directory/locations.h"

namespace ferry::protocol::directory {

class Directory {
 public:
  Directory(std::uint32_t node_count, const Locations& locations, Actions& actions)
      : node_count_(node_count), locations_(locations), actions_(actions) {}

  // Returns the number of messages.
  std::uint32_t publish(Rank rank, Instant now);
  void withdraw(Rank rank) { told_.erase(rank); }

  // All dials to one rank share their lookups: nothing is sent within `spacing` of the last lookup.
  void ask_holders(Rank rank, Duration spacing, Instant now);
  void ask_root(Rank rank, Duration spacing, Instant now);

  void on_publish(NodeId from);
  void on_lookup(NodeId from, const Lookup& lookup, Instant now);
  void on_news(Rank rank, Instant now);  // its entry in Locations has changed

  void on_trouble(NodeId node, Instant now);
  void on_retired(NodeId node, Instant now);

  void retire();
  void rejoin() { retired_ = false; }

 private:
  bool usable(NodeId node, Instant now) const;
  void avoid(NodeId node, Instant until, Instant now);
  void keep_waiting(NodeId asker, Rank rank, Instant now);

  std::uint32_t node_count_;
  const Locations& locations_;
  Actions& actions_;

  // Nodes that are not used as holders; never for a retired node.
  std::map<NodeId, Instant> avoided_until_;
  // For each rank that has moved here, the holders that were told: at most holders_told_max.
  std::map<Rank, std::set<NodeId>> told_;
  std::map<Rank, Instant> holders_asked_at_;  // the last lookup; erased by news of the rank
  std::map<Rank, Instant> root_asked_at_;     // likewise

  Instant budget_full_at_;       // each lookup with the holders moves it on; it never falls
  bool retired_ = false;         // from retire() to rejoin(); the next two are then empty
  std::set<NodeId> publishers_;  // the nodes that use this node as a holder
  // Lookups that have no answer yet, by rank and asker: at most waiting_lookups_max.
  std::map<std::pair<Rank, NodeId>, Instant> waiting_until_;
};

}  // namespace ferry::protocol::directory
