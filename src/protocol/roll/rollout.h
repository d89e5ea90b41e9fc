// `ferry roll`: drains each node in turn, has the command run for it, and waits for its return.
//
// All that it must remember is in the job's ledger. So a later run, on any host, goes on where this
// one has stopped, and takes over from it if it has not. journal/roll.md has the reasons.
#pragma once

#include <set>
#include <utility>

#include "protocol/roll/view.h"

namespace ferry::protocol::roll {

struct Settings {
  ledger::RollId roll = 0;
  std::uint32_t random = 0;              // tells two runs apart that start at the same time
  std::vector<NodeId> nodes;             // in the order of their turns
  std::optional<std::uint32_t> at_once;  // by default the roll's own, or the number of spares
  ledger::Grace grace;
  Duration timeout{};  // for a node's return
  // The user's word on commands whose end nobody has seen.
  std::set<NodeId> succeeded;
  std::set<NodeId> to_repeat;
  bool adopts_drains =
      false;  // the user has named the nodes, so their earlier drains are the roll's
};

// Empty nodes go first, so that each rank moves once, and only to a node that has had its turn.
// Nodes that are out of touch may never return, so they go after the others, and `last` after them.
std::vector<NodeId> order_all_nodes(std::span<const NodeStatus> nodes,
                                    const std::set<NodeId>& last);

class Rollout {
 public:
  struct Drain {  // as one order; answer with on_drained()
    std::vector<NodeId> nodes;
    ledger::Term term = 0;
  };
  struct StartTurn {  // answer with on_turn_ended()
    NodeId node = 0;
    ledger::Term term = 0;
  };
  // Give the node an agent, and lift the roll's hold unless a shutdown is on its way. Answer with
  // on_brought_back().
  struct BringBack {
    ledger::RollStep step;
    bool needs_reboot = false;  // since that step began
    ledger::Term term = 0;
  };
  struct Notice {
    enum class Kind : std::uint8_t {
      follows_command,  // of an earlier run
      awaits_return,
      done,
      // The roll starts no further node after these.
      not_started,
      command_failed,
      not_rebooted,  // after its command was cut off
      command_lost,
      timed_out,
      replaced,  // since its return
    };
    Kind kind = Kind::done;
    ledger::RollStep step;
  };
  using Action = std::variant<Write, Drain, StartTurn, BringBack, Notice>;

  enum class Ending : std::uint8_t { complete, stopped, taken_over };

  explicit Rollout(Settings settings);

  void on_view(const View& view, Instant now);
  void on_drained(std::span<const NodeId> nodes, bool has_succeeded);
  void on_turn_ended(NodeId node) { nodes_.at(node).activity = Activity::none; }
  void on_brought_back(const ledger::RollStep& step, bool is_open);

  std::vector<Action> take_actions() { return std::exchange(actions_, {}); }
  Duration pause() const;  // until the next view, unless an event comes first
  std::optional<Ending> ending() const { return ending_; }
  bool is_done(NodeId node) const;

 private:
  enum class Activity : std::uint8_t { none, drain, turn, bringing_back };
  enum class Standing : std::uint8_t { waiting, away, done, given_up };

  struct Node {
    Activity activity = Activity::none;  // the action that has not been answered
    bool has_had_turn = false;           // in this term
    bool is_given_up = false;            // likewise
    bool was_in_touch = true;            // in the last view
    bool has_same_agent = false;         // likewise: it is in touch, with the agent of its step
    bool is_held = false;                // for the roll of `step`
    ledger::RollStep step;               // as in known_
    Duration changed_at{};               // when `step` did, by clock_
    Duration quiet_since{};              // that, or when the node last went out of touch
    Duration next_attempt{};             // to bring it back
    Duration last_attempt{};
  };

  bool take_lead(const View& view);
  void plan_adoptions();
  bool write_adoptions(const View& view);
  ledger::Grace grace_of(const Node& node) const;
  bool is_abandoned(const Node& node) const;
  void note_step(NodeId id, Node& node, const NodeStatus& view);
  Standing advance(NodeId id, Node& node);
  Standing follow_command(NodeId id, Node& node);
  Standing follow_cut_off(Node& node);
  Standing await_return(Node& node, bool needs_reboot);
  Standing give_up(Node& node, Notice::Kind why);
  void start_drains(std::vector<NodeId> waiting, std::size_t away);
  bool is_past(Duration wait, const Node& node) const { return clock_ - node.quiet_since >= wait; }

  Settings settings_;
  std::optional<ledger::RollLead> lead_;  // from the first view on
  int confirmations_ = 0;                 // views that have had lead_; stops at views_to_confirm
  ledger::Ledger known_;                  // all that any view has had, and all that was written
  std::map<NodeId, Node> nodes_;          // those of the settings
  std::vector<ledger::Hold> to_adopt_;    // as of the first view, until the node's turn
  std::vector<ledger::Hold> adoptions_;   // those, lifted, until a view has them
  Duration clock_{};                      // stands still while there is no view
  Instant last_view_ = never;
  bool is_stopping_ = false;  // no further node is drained; never cleared
  std::optional<Ending> ending_;
  std::vector<Action> actions_;
};

}  // namespace ferry::protocol::roll
