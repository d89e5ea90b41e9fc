// What commands have told the whole job, and what must outlast any of its nodes: which machines
// have taken the places of others, who keeps each node closed, and how far a roll is.
//
// Each entry has a subject and an order, and of two entries on one subject the later counts. So
// copies may be merged in any order and any number of times.
#pragma once

#include <array>
#include <tuple>
#include <variant>

#include "protocol/job_spec.h"

namespace ferry::protocol::ledger {

struct Replacement {
  NodeId node = 0;
  NodeSpec machine;

  bool supersedes(const Replacement& other) const { return machine.supersedes(other.machine); }
};

// One run of `ferry roll`. A later run has a higher term, and takes the roll over.
using Term = std::uint64_t;
// The digest of a roll's name, or else of its command. Runs with the same one do one roll.
using RollId = std::uint64_t;

// A node that has not rebooted this long after its command's end has returned as it is. Without
// it, only a reboot counts.
using Grace = std::optional<Duration>;

struct RollLead {
  Term term = 0;
  RollId roll = 0;
  std::uint32_t at_once = 1;
  Grace grace;

  bool supersedes(const RollLead& other) const { return term > other.term; }
};

// The last time that a roll has run its command for one node.
struct RollStep {
  enum class Phase : std::uint8_t {
    running,    // written before the command starts
    withdrawn,  // the command has not started, and never will
    failed,
    cut_off,  // it has ended as ssh does when its host reboots, so only a reboot shows success
    succeeded,
    returned,  // the node takes ranks again
  };

  NodeId node = 0;
  Term term = 0;  // 0 if the node has had no step
  Phase phase = Phase::withdrawn;
  std::uint32_t pulse = 0;  // rises while the command runs
  RollId roll = 0;
  Incarnation agent = 0;      // the node's, when the command began
  std::uint64_t boot = 0;     // likewise
  bool runs_on_node = false;  // so that the node's reboot ends the command
  std::uint8_t exit_status = 0;
  Grace grace;             // of the run that has started the command
  Generation machine = 0;  // that has returned

  bool supersedes(const RollStep& other) const {
    return std::tie(term, phase, pulse, machine) >
           std::tie(other.term, other.phase, other.pulse, other.machine);
  }
  bool is_unfinished() const { return phase != Phase::withdrawn && phase != Phase::returned; }
};

// Who can close a node to ranks. The last is a roll of another job that has the same machine.
enum class Holder : std::uint8_t {
  user,
  host,
  slowness,
  roll,
  health,
  scheduler,
  sigterm,
  other_roll
};
inline constexpr std::array all_holders = {Holder::user,    Holder::host,      Holder::slowness,
                                           Holder::roll,    Holder::health,    Holder::scheduler,
                                           Holder::sigterm, Holder::other_roll};

struct Party {
  Holder holder = Holder::user;
  Term term = 0;  // of a roll; for the host, its Unix time of the order in nanoseconds
};

// Whether one party keeps one node closed. holds.h has the rules.
struct Hold {
  NodeId node = 0;
  Party party;
  Generation machine = 0;
  // How often a command has set it without the node's agent. That outranks all that an agent may
  // have done unseen.
  std::uint32_t outside_changes = 0;
  std::uint32_t changes = 0;
  bool is_held = false;
  Incarnation agent = 0;         // that has set it or first read it; 0 until one has
  std::uint64_t boot = 0;        // of that agent
  std::uint32_t allocation = 0;  // likewise, as in NodeReport

  bool supersedes(const Hold& other) const {
    const auto order = [](const Hold& hold) {
      return std::tie(hold.machine, hold.outside_changes, hold.changes, hold.is_held, hold.agent,
                      hold.party.term);
    };
    return order(*this) > order(other);
  }
};

using Entry = std::variant<Replacement, RollLead, RollStep, Hold>;
using Entries = std::vector<Entry>;

// 0 for an entry that is about no node.
inline NodeId node_of(const Entry& entry) {
  if (const auto* replacement = std::get_if<Replacement>(&entry)) return replacement->node;
  if (const auto* hold = std::get_if<Hold>(&entry)) return hold->node;
  const auto* step = std::get_if<RollStep>(&entry);
  return step != nullptr ? step->node : 0;
}

// Returns whether it was news to `nodes`.
inline bool apply(const Replacement& replacement, std::vector<NodeSpec>& nodes) {
  if (replacement.node >= nodes.size() || !replacement.machine.supersedes(nodes[replacement.node]))
    return false;
  nodes[replacement.node] = replacement.machine;
  return true;
}

// Takes over the machines of `other` that are later than those of `nodes`. True if there were any.
inline bool take_later_machines(const std::vector<NodeSpec>& other, std::vector<NodeSpec>& nodes) {
  bool has_changed = false;
  for (NodeId node = 0; node < other.size(); ++node)
    has_changed |= other[node].generation() > 0 && apply({node, other[node]}, nodes);
  return has_changed;
}

}  // namespace ferry::protocol::ledger
