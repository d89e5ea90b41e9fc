// What `ferry drain`, `undrain`, `move` and `cancel` ask of an agent on Topic::drain, and what it
// answers.
#pragma once

#include <variant>

#include "base/bytes.h"
#include "base/declared_directories.h"
#include "protocol/ledger/entries.h"
#include "protocol/move/outcome.h"
#include "protocol/view.h"

namespace ferry::protocol::move {

struct PlannedMove {
  NodeId destination = 0;
  std::uint64_t memory_bytes = 0;
};

// What the real drain of several nodes would have changed, and so a dry run has to assume.
struct Assumptions {
  std::vector<NodeId> draining;
  std::vector<PlannedMove> moves;  // from the dry runs of the nodes before this one
};

// How the ranks of an order are to be moved.
struct MoveOptions {
  std::vector<NodeId> only;  // empty: any destination will do
  std::optional<Duration> timeout;
  std::uint64_t bytes_per_second = 0;  // 0: no cap
  bool dry_run = false;
  std::string cause;                  // who asked; recorded with each move
  std::vector<std::string> accepted;  // names of accepted losses, in addition to the job's own
  bool pins = false;  // the user has chosen the destination, so the ranks do not spread out from it
  Method method = Method::automatic;
  Assumptions assumed;
  bool oversubscribe = false;  // destinations may take more ranks than they have slots
  // The node loses power this long after the order. Unlike `timeout`, it never ends a drain.
  std::optional<Duration> deadline;
  Duration deadline_doubt{};     // the power may go this much earlier, as the notice was seen late
  DeclaredDirectories declared;  // in addition to the job's own

  void note_delay(Duration delay) {
    if (deadline) *deadline -= delay;
  }
};

struct ClusterView {
  std::uint32_t rank_count = 0;
  std::uint32_t messages = 0;   // the messages that it took to get this view
  std::vector<NodeView> nodes;  // indexed by NodeId
};

struct ClusterViewOrder {};
// Closes the node ahead of a HoldOrder. The drain begins even if that order never comes.
struct CordonOrder {
  ledger::Party party;
  MoveOptions move_options;
};
struct UndrainOrder {};  // of `ferry undrain --here`
// These two are answered once the root knows the node's agent, and their effect.
struct OpenOrder {       // lifts every hold
  ledger::Entries seen;  // at the root; an agent that was cut off may lack them
};
struct ReleaseOrder {
  std::vector<ledger::Party> parties;
};
struct CancelOrder {};  // answered once the ranks run again

// A random number. An order that is repeated with the same id is answered, but not carried out
// again.
using OrderId = std::uint64_t;

struct DrainOrder {
  MoveOptions move_options;
  bool wait = true;  // false: answer as soon as it has begun
  OrderId id = 0;
};

// A DrainOrder keeps its form, since `ferry drain --here` gives it to the agents of any release.
struct HoldOrder {
  ledger::Party party;
  DrainOrder drain;
};

// The last word of a drain: fails unless the node is still drained for this party.
struct VerdictOrder {
  std::optional<ledger::Holder> holder;     // none for a drain that is not over, or only tried
  std::vector<std::string> ignored_duties;  // which that drain would end
};

struct MoveOrder {
  std::vector<Rank> ranks;
  MoveOptions move_options;
  ClusterView cluster_view;  // the view in which the command found the ranks; the agent reuses it
  OrderId id = 0;
};

using Order = std::variant<ClusterViewOrder, CordonOrder, OpenOrder, HoldOrder, MoveOrder,
                           CancelOrder, ReleaseOrder, VerdictOrder>;

struct RankProgress {
  Rank rank = 0;
  NodeId destination = 0;
  MovePhase phase = MovePhase::prepare;
  std::uint64_t bytes_sent = 0;
  std::uint64_t memory_bytes = 0;
};

// Sent several times a second until the order is carried out.
struct Progress {
  std::vector<RankProgress> moves;
  std::string waiting_for;  // empty if the order waits for those moves
  std::string why_late;     // empty unless the drain will miss its deadline
};

constexpr const char* job_is_ending = "the job is ending";  // the failure of every order then

constexpr const char* borrowed_machine = "a borrowed machine";  // what a drain may wait for

constexpr const char* was_reopened = "it was drained, but has been opened to ranks again";

// The last answer to every order.
struct Completion {
  std::string failure;               // empty if all went well
  std::vector<Outcome> outcomes;     // every attempt, in the order of their ends
  std::vector<Rank> elsewhere;       // for a MoveOrder: the ranks that are not on this node
  ClusterView cluster_view;          // for a ClusterViewOrder
  std::vector<PlannedMove> planned;  // for a dry run
  std::string why_closed;            // for a ReleaseOrder; empty if the node takes ranks
  std::string duty_of_host;          // for a VerdictOrder: why its machine must stay on
};

using Answer = std::variant<Progress, Completion>;

}  // namespace ferry::protocol::move
