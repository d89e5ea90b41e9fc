// The polls that one node leads as the source of moves. A poll asks the nodes until every rank is
// behind its fence or has exited.
//
// The driver calls take_actions() after every event, and tick() at deadline().
#pragma once

#include <map>
#include <set>
#include <span>
#include <utility>

#include "base/timeouts/moves.h"
#include "protocol/fence/messages.h"
#include "protocol/move/timing.h"
#include "protocol/report.h"

namespace ferry::protocol::fence {

// Which nodes to ask, according to a cluster view. An outdated list only makes the poll slower.
struct NodeList {
  std::vector<NodeId> hosts;
  std::vector<Rank> exited;          // not asked for, as their nodes may be gone
  std::vector<NodeId> destinations;  // of moves under way, where a missing rank probably is
};
NodeList node_list_of(std::span<const NodeView> nodes);

// For each path, some of the ranks that write it and all of their nodes.
using Writers = std::map<std::string, std::map<Rank, NodeId>>;

class Polls {
 public:
  struct Complete {
    PollId id;
    Writers writers;
  };
  struct Failed {
    PollId id;
    Rank rank = 0;
    std::optional<Rank> waits_for;  // a lock of this holder; otherwise no node has answered for it
  };
  using Action = std::variant<Send, Complete, Failed>;

  Polls(Incarnation self, std::uint32_t node_count, std::uint32_t rank_count)
      : self_(self), node_count_(node_count), rank_count_(rank_count) {}

  void start(Question question, const NodeList& node_list, Instant now);

  // Lifts the fence. Call it only if the poll has no fence, or if one end of the transfer is known
  // to hold each lock. Returns the number of messages that the poll took.
  std::uint32_t end(PollId id);

  void receive(NodeId from, const Answer& answer);
  void receive(NodeId from, const IsLifted& query);
  void tick(Instant now);

  std::vector<Action> take_actions() { return std::exchange(actions_, {}); }
  Instant deadline() const;

 private:
  struct Poll {
    Question question;          // never changes
    Instant began;              // the timeouts of the poll count from here
    std::vector<bool> missing;  // by rank: no node has answered for it; only turns false
    std::uint32_t missing_count = 0;
    std::map<Rank, Rank> in_lock_call;  // some of `missing`, and the holders that they wait for
    std::set<NodeId> destinations;
    // Nodes that were asked, and are silent or have a rank in a lock call.
    std::set<NodeId> unfinished;
    std::set<NodeId> keepers;  // nodes that are known to hold the fence; each gets a Lift
    Writers writers;
    move::Retry retry{timeouts::fence_retry};  // stopped once the poll is complete or has failed
    std::uint32_t messages = 0;                // sent and received; only grows

    void account_for(Rank rank);
    bool is_missing(Rank rank) const { return rank < missing.size() && missing[rank]; }
    bool is_asking() const { return retry.due() != never; }
  };

  void ask(Poll& poll, NodeId node);
  void ask_again_or_fail(Poll& poll, Instant now);
  void complete_if_all_answered(Poll& poll);
  void fail(Poll& poll, Rank rank, std::optional<Rank> waits_for);

  Incarnation self_;
  std::uint32_t node_count_;
  std::uint32_t rank_count_;
  std::map<PollId, Poll> polls_;  // from start() to end(); any other poll of self_ counts as lifted
  std::vector<Action> actions_;
};

}  // namespace ferry::protocol::fence
