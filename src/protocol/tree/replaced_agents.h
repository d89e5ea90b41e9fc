// The agents that a member knows to have a successor on their node.
//
// An agent joins a running job only by the root's offer, which goes to the node's address and names
// the node's earlier agents. So each of those is older than the new agent and has lost the address,
// whichever root made the offer. The knowledge is never wrong, and may spread in any order.
//
// When another machine takes a node's place, all agents of earlier generations count as replaced.
#pragma once

#include <algorithm>
#include <deque>
#include <map>
#include <set>
#include <utility>

#include "protocol/tree/messages.h"

namespace ferry::protocol::tree {

class ReplacedAgents {
 public:
  static constexpr std::size_t count_max = 4096;
  static constexpr std::size_t broadcast_max = 16;

  bool contains(Identity agent) const {
    const auto current = generations_.find(agent.node);
    return agents_.contains(agent) ||
           (current != generations_.end() && generation_of(agent.incarnation) < current->second);
  }

  void note_generation(NodeId node, Generation generation) { generations_[node] = generation; }

  bool add(Identity agent) {  // false if it is known
    if (!agents_.insert(agent).second) return false;
    order_.push_back(agent);
    news_.push_back(agent);
    if (order_.size() <= count_max) return true;
    agents_.erase(order_.front());
    order_.pop_front();
    return true;
  }

  std::vector<Identity> latest() const {
    const auto count = static_cast<std::ptrdiff_t>(std::min(order_.size(), broadcast_max));
    return {order_.end() - count, order_.end()};
  }

  std::vector<Identity> take_news() { return std::exchange(news_, {}); }

 private:
  std::map<NodeId, Generation> generations_;  // of the nodes whose machine has changed
  std::set<Identity> agents_;                 // at most count_max
  std::deque<Identity> order_;  // the same agents, in the order in which they became known
  std::vector<Identity> news_;  // empty between events
};

}  // namespace ferry::protocol::tree
