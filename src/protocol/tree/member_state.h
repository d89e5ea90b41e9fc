// The state that the roles of a Member share. State that only one role uses is private to that
// role.
#pragma once

#include <functional>
#include <random>
#include <utility>

#include "protocol/tree/actions.h"
#include "protocol/tree/patience.h"
#include "protocol/tree/rank_table.h"
#include "protocol/tree/timing.h"

namespace ferry::protocol::tree {

struct MemberState {
  struct Parent {
    NodeId node = 0;  // never this member
    Instant heard;    // the time of its last reply, or else of the attachment
    std::optional<Incarnation> incarnation;  // set once the parent has replied
    // At most table.sequence(); the next heartbeat has the later changes.
    std::uint64_t acknowledged = 0;
    // Of the parent's table, without a gap; 0 if the parent restarts.
    std::uint64_t history_received = 0;
    std::uint64_t roll_call_answered = 0;  // in the last heartbeat
    bool reply_due = false;  // a heartbeat is unanswered, so news waits for the next heartbeat
    bool troubled = false;   // a connection has broken since its last reply
    history::PeerVersions event_history;
    ledger::Neighbour ledger_copy;
    std::optional<NodeId> succeeds;  // as in Heartbeat, until its first reply
  };

  bool is_launcher() const { return self.node == launcher_node; }
  bool is_leaf() const { return retired || is_launcher(); }
  bool is_closed() const { return own.report.cordon != Cordon::open; }
  bool is_root() const { return !parent && !is_leaf(); }
  NodeId root() const { return root_broadcast.path.front(); }
  std::optional<NodeId> parent_node() const {
    return parent ? std::optional(parent->node) : std::nullopt;
  }
  bool has_given_up() const { return facts.ending && !facts.ending->binding; }
  bool sees_every_rank() const { return root_broadcast.ranks_accounted == spec.rank_count(); }
  bool owes_events() const { return parent && event_history.is_ahead_of(parent->event_history); }
  bool is_sound(const Changes& changes) const;
  bool accepts_path(const std::vector<NodeId>& path) const;
  bool may_keep_path(const std::vector<NodeId>& path) const;
  Overview overview(const RankTable& rank_table) const;
  void check_invariants() const;

  void send(NodeId to, Message message) { actions.emplace_back(Send{to, std::move(message)}); }
  void sample();
  void enter_own_record();  // in the table, with the next version
  void merge(const Facts& heard);
  void merge(const SignalLog& log);
  void merge(const StepSignalLog& log);
  void merge(const NodeTimeout& node_timeout);
  void merge(const history::Gossip& gossip, history::PeerVersions& neighbour);
  void merge(const ledger::News& news, ledger::Neighbour& neighbour);
  void merge(const ledger::Entry& entry);
  void end(const Ending& ending);
  void order_stop(const JobExit& job_exit);
  void adopt(RootBroadcast next);

  const JobSpec& spec;
  const Identity self;
  const std::function<Record()> sampler;
  Timing timing{spec.node_timeout};  // follows facts.node_timeout
  Patience patience{timing};
  std::minstd_rand random{self.incarnation ^ (self.node * 0x9e37'79b9'7f4a'7c15)};
  std::vector<Action> actions;
  Instant now;  // never goes back, and does not advance while the process is paused

  NodeTable table;  // a row is in touch only if it is this member's or in its subtree
  Record own;       // as last entered in the table; its version rises with each change
  health::JobExtremes own_extremes;                        // the last note_extremes()
  std::map<Rank, std::pair<Handover, Instant>> handovers;  // each is kept for timing.rejoin_timeout
  Facts facts;  // only grow: once there is an ending, it is never removed
  history::EventHistory event_history{spec.rank_count()};
  ledger::Ledger job_ledger{self.incarnation};  // has every replacement that the spec has

  // The path leads from the root to this member, and is this member alone if it has no parent.
  RootBroadcast root_broadcast;
  std::optional<Parent> parent;
  bool retired = false;              // from retire() to rejoin(); all its children are leaving
  bool finished = false;             // never cleared
  bool is_stop_unconfirmed = false;  // a launcher has made the ending, and no reply has shown one
  bool keeps_waiting = false;        // only a launcher; see Member::keep_waiting()

  // What the current event has to pass on. Only news_for_parent can stay set after the event.
  bool news_for_parent = false;
  bool news_for_children = false;
  bool rerouted = false;

  std::optional<Instant> excused_at;  // the last Member::excuse_silence()
  // When this process last woke from a pause that others must have noticed. Cleared once it has
  // seen every rank again.
  std::optional<Instant> woke_at;
  Instant ended_at;                         // when facts.ending was set
  Instant launcher_came_at;                 // when root_broadcast.attended last became true
  std::optional<Instant> launcher_lost_at;  // when it last became false
  std::optional<Instant> dismissed_at;  // set exactly if root_broadcast.dismissed; needs an ending
};

}  // namespace ferry::protocol::tree
