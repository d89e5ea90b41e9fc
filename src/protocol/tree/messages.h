// What the members of the tree say to each other. Any message may be lost, late or repeated.
#pragma once

#include <variant>

#include "protocol/health/job_extremes.h"
#include "protocol/history/event_history.h"
#include "protocol/ledger/ledger.h"
#include "protocol/placement/request.h"
#include "protocol/tree/signal_log.h"
#include "protocol/tree/step_signals.h"
#include "protocol/view.h"

namespace ferry::protocol::tree {

// One incarnation of one agent.
struct Identity {
  NodeId node = 0;
  Incarnation incarnation = 0;
  auto operator<=>(const Identity&) const = default;
};

// The source reports where a rank went, because the rank's new node may die before its own report
// arrives.
struct Handover {
  Rank rank = 0;
  Location to;
  Incarnation taker = 0;  // the agent there that has taken it
  bool operator==(const Handover&) const = default;
};

// A report as the tree passes it on.
struct Record {
  NodeReport report;
  std::vector<Handover> handovers;  // only recent moves
  std::uint64_t version = 0;
  bool owes_output = false;  // of ranks that have exited, or that end with their job
  bool finished = false;     // the node has acted on the job's end, and only relays now
  bool in_touch = false;     // as the sender sees it
  std::vector<Incarnation> predecessors;  // the node's earlier agents, which this one replaces
  bool is_of_launch = false;              // so any other agent of the node is a later one
  std::optional<SignalCounts>
      step_signals;  // that the agent has had, if it is in a step of the job

  Identity identity() const { return {report.node, report.incarnation}; }
  bool operator==(const Record&) const = default;
};

// The records that the sender's table changed between two of its sequence numbers.
struct Changes {
  std::uint64_t after = 0;
  std::uint64_t through = 0;
  std::vector<Record> records;
};

struct Ending {
  JobExit job_exit;
  // False if nodes without ranks have only given up on finding the rest of the job. Such an ending
  // never stops a rank.
  bool binding = true;
  bool told_launcher = false;  // one has been attached since, and may have gone again
  bool was_taken = false;      // a launcher has had the final ending
  bool is_final = false;       // no output is awaited any more, and the status counts what was lost
  bool is_ordered = false;  // somebody has asked for the stop, and does not wait for silent nodes
  // The ending is an order that no node with a running rank is known to have had. Hosts that are
  // cut off then miss no rank, and go on.
  bool has_missed_ranks = false;
  // The rest of the job has gone during a cut. Nodes save their output to files, and then leave.
  bool is_abandoned = false;
  // The ranks whose last output is on a node that is out of touch, for the user. Empty if none.
  std::string missing_output;
  // A bit for each rank of which no output is owed, while no launcher is attached. It outlasts the
  // reports of nodes that shut down.
  std::vector<std::uint8_t> settled;

  bool is_settled(Rank rank) const {
    return rank / 8 < settled.size() && (settled[rank / 8] >> rank % 8 & 1) != 0;
  }
  void settle(Rank rank) {
    settled.resize(std::max<std::size_t>(settled.size(), rank / 8 + 1));
    settled[rank / 8] |= 1U << rank % 8;
  }
};

// The job's node timeout. Of two settings the greater counts.
struct NodeTimeout {
  std::uint64_t version = 0;  // 0 for that of the spec, and higher with each `ferry set`
  Duration length{};
  auto operator<=>(const NodeTimeout&) const = default;
};

// State that only grows, and so can spread both up and down the tree.
struct Facts {
  SignalLog signals;
  Incarnation launcher = 0;  // the latest launcher; each has a higher number than the one before
  bool launched = false;     // every node has been in touch, or its time to appear is over
  std::optional<Ending> ending;
  NodeTimeout node_timeout;
  StepSignalLog step_signals;
};

// What the root tells everyone.
struct RootBroadcast {
  std::vector<NodeId> path;             // from the root to the sender
  std::vector<NodeId> root_candidates;  // the lowest nodes in service, which an orphan tries first
  std::uint32_t ranks_accounted = 0;
  std::uint64_t roll_call = 0;  // when this changes, every node reports at once
  bool calls_retired = false;  // the roll call also waits for nodes that were last known as retired
  bool attended = false;       // a launcher is attached to the root
  bool dismissed = false;      // the job is over, and everyone may go
  health::JobExtremes extremes;
  std::vector<Identity> replaced;  // the agents that were replaced last
  // For the children of a node that retires: the last open node on the path, or else the job's
  // lowest open node. Each relay keeps it up to date.
  std::optional<NodeId> next_parent;
};

// From child to parent. The first one attaches the child.
struct Heartbeat {
  Incarnation incarnation = 0;
  bool retired = false;
  bool urgent = false;  // pass the changes on at once
  Changes changes;
  std::uint64_t history_received = 0;
  std::uint64_t roll_call = 0;   // the last that the whole subtree has answered
  health::JobExtremes extremes;  // in the subtree
  Facts facts;
  // Only from the launcher; incarnation 0 if it never knew the incarnation.
  std::vector<Identity> dead;
  history::Gossip gossip;
  ledger::News ledger_news;
  std::optional<NodeId> succeeds;  // a root that has retired, and whose place the receiver takes
};

// Answers each heartbeat. It is also sent without a heartbeat when there is news.
struct Reply {
  Incarnation child = 0;
  Incarnation parent = 0;
  std::uint64_t received = 0;
  RootBroadcast root_broadcast;
  Facts facts;
  Changes history;  // the root's own table, for the children most likely to succeed it
  protocol::history::Gossip gossip;
  ledger::News ledger_news;
};

struct Redirect {
  std::optional<NodeId> to;
  // `to` is to succeed the sender as the root, and may not know that yet. Without `to`, the
  // receiver is.
  bool to_next_root = false;
};

// The child has another parent now, or has been dismissed.
struct Goodbye {};

// To an agent whose node has a newer agent. The newer one may get this too, and ignores it.
struct Replaced {
  Incarnation incarnation = 0;
};

// Looks for a parent. If the receiver's root is higher than the sender's, the receiver probes back.
struct Probe {
  NodeId root = 0;
  // From a launcher that cannot reach the root: the stop that it has ordered.
  std::optional<JobExit> stop;
  Incarnation launcher = 0;
  // Set if the sender's machine has replaced another, to which the answer might otherwise go.
  std::optional<ledger::Replacement> replacement;
};

struct Offer {
  std::vector<NodeId> path;
  std::uint32_t ranks_accounted = 0;
  bool has_ended = false;
};

// ---- Questions to the root.

struct ClusterViewQuery {};      // answered by a NodeView for each node
struct StatusQuery {             // answered by an Overview, after a roll call
  bool awaits_everyone = false;  // however slow the nodes are
};
struct Locate {
  Rank rank = 0;
};
struct Confirm {  // asks the root to confirm that this report has arrived
  Identity reporter;
  std::uint64_t version = 0;
};

struct StallQuery {  // whether the drains of all other nodes are ready for this stall
  NodeId asker = 0;
  std::uint32_t stall = 0;
};

struct RankView {
  Location location;
  std::int32_t pid = 0;
  RankStage stage = RankStage::started;
  bool exited = false;
  bool accounted = false;     // the rank has exited, or its host is in touch and not in doubt
  bool amid_moves = false;    // in answer to a Locate: some rank of the job is moving
  bool amid_freezes = false;  // likewise: some move has come to its flush
};

struct Overview {
  std::vector<NodeStatus> nodes;  // a node that has never reported has incarnation 0
  std::vector<RankView> ranks;
  Facts facts;
  NodeId root = 0;
  bool attended = false;
  ledger::Entries ledger_entries;
  // Every rank is accounted for, and every node in service has answered a roll call that began
  // after the question. Each has then told the root its entries, and has got the root's.
  bool is_settled = false;
  bool all_have_answered = false;  // the second half of that alone
};
struct Confirmed {};

// The nodes that a message has passed through. The answer follows them back, so relays keep no
// state.
using Route = std::vector<NodeId>;
constexpr std::size_t route_hops_max = 256;

struct Question {
  using Subject =
      std::variant<ClusterViewQuery, Locate, Confirm, StallQuery, placement::Request, StatusQuery>;
  Route route;
  std::uint64_t id = 0;
  Subject subject;
};

struct Answer {
  using Content = std::variant<Overview, RankView, Confirmed, StallReadiness, placement::Placement,
                               std::vector<NodeView>>;
  Route route;
  std::uint64_t id = 0;
  Content content;
};

using Message =
    std::variant<Heartbeat, Reply, Redirect, Goodbye, Probe, Offer, Question, Answer, Replaced>;

}  // namespace ferry::protocol::tree
