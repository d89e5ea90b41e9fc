// One agent's three parts in the directory: it publishes the ranks that arrive, looks up those it
// cannot reach, and holds a shard for others. Nothing is acknowledged: askers repeat themselves,
// and the root of the tree knows what the holders have missed.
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

  // Dials to one rank share their lookups: nothing is sent if the last was under `spacing` ago.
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

  std::map<NodeId, Instant> avoided_until_;
  std::map<Rank, std::set<NodeId>> told_;  // for each rank that arrived here, its holders so far
  std::map<Rank, Instant> holders_asked_at_;
  std::map<Rank, Instant> root_asked_at_;

  bool retired_ = false;
  std::set<NodeId> publishers_;
  std::map<std::pair<Rank, NodeId>, Instant> waiting_until_;  // lookups without an answer yet
};

}  // namespace ferry::protocol::directory
