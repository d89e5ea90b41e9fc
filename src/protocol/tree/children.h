// A member's role as a parent.
#pragma once

#include "protocol/tree/member_state.h"

namespace ferry::protocol::tree {

class Children {
 public:
  // Not counting the launcher, or children that are leaving.
  static constexpr std::size_t count_max = 15;

  explicit Children(MemberState& state) : state_(state) {}

  bool accept(NodeId from, const Heartbeat& heartbeat);  // if true, acknowledge() must follow
  void acknowledge(NodeId node);
  void on_broken_connection(NodeId node);
  void redirect(NodeId node, Redirect order);
  void redirect_all();
  Redirect appoint_successor();  // for a root that retires. Returns what its children get
  void drop(NodeId node);
  void drop_silent();
  void broadcast();
  void replicate_table();

  std::size_t size() const { return children_.size(); }
  bool contains(NodeId node) const { return children_.contains(node); }
  bool has_dependents() const;
  bool has_launcher() const;
  bool launcher_has_final_ending() const;
  bool roll_call_answered() const;
  health::JobExtremes extremes_in_subtree() const;
  void check_invariants() const;

 private:
  struct Child {
    Incarnation incarnation = 0;  // a child with a new incarnation gets a new entry
    Instant heard;                // the time of its last heartbeat
    // The sequence number of its table that has arrived without a gap; never falls.
    std::uint64_t received = 0;
    // The sequence number of this member's table that was sent; at most its sequence().
    std::uint64_t history_sent = 0;
    std::uint64_t roll_call = 0;   // the last that its whole subtree has answered
    health::JobExtremes extremes;  // as in its last heartbeat
    NodeId told_root = 0;          // this and the next are as in the last reply
    bool told_attended = false;
    bool retired = false;           // always true for the launcher
    bool has_final_ending = false;  // as in its last heartbeat
    bool leaving = false;           // redirected; its reports stand until it has a new parent
    bool troubled = false;          // a connection has broken since its last heartbeat
    history::PeerVersions event_history;
    ledger::Neighbour ledger_copy;
  };

  bool turns_away(NodeId from, const Heartbeat& heartbeat);
  void reply(NodeId node, Child& child);
  Redirect way_on_for(NodeId node, const Changes& subtree = {}) const;
  void shed_surplus();
  bool is_replica(NodeId node) const;

  MemberState& state_;
  std::map<NodeId, Child> children_;  // empty in the launcher's member
};

}  // namespace ferry::protocol::tree
