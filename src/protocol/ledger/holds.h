// Why a node is closed to ranks. It is open only while no party holds it, and each party lifts only
// its own hold. The job's ledger keeps the holds, so they outlast the node's agent, and a command
// can set one on a node that is off. journal/holds.md has the reasons.
//
// The driver writes take_writes() to the ledger after every event.
#pragma once

#include <utility>

#include "protocol/ledger/ledger.h"

namespace ferry::protocol::ledger {

// For a command, in place of the node's agent.
Hold set_from_outside(const Ledger& ledger, NodeId node, Generation machine, Party party);
Hold lifted(Hold hold);

// These never open a node by themselves before its reboot.
inline constexpr std::array lasting_holders = {Holder::user, Holder::host, Holder::slowness,
                                               Holder::sigterm, Holder::other_roll};

// Whether the node stays closed in that boot of its machine, unless a person opens it.
bool stays_closed(const Ledger& ledger, NodeId node, std::uint64_t boot);

std::string_view reason_of(Holder holder);  // for the user

class Holds {
 public:
  struct Agent {
    NodeId node = 0;
    Incarnation incarnation = 0;
    std::uint64_t boot = 0;
    bool counts_as_boot = false;  // a stand-in node, or one whose owner starts its agents
    std::uint32_t allocation = 0;
  };

  explicit Holds(Agent self) : self_(self) {}

  void hear(const Entries& entries);  // about this node
  void set(Party party);              // without effect for a roll that has finished with the node
  void lift(Party party);             // without effect for a roll that a later one has taken over
  void lift_all();

  bool has(Holder holder) const;
  bool is_closed() const { return !parties().empty(); }
  bool stays_closed() const;
  std::vector<Party> parties() const;
  std::string describe() const;  // for the user; empty if the node is open
  // The first boot that an agent has seen since the hold was last set.
  std::optional<std::uint64_t> boot_of(Holder holder) const;

  Entries take_writes() { return std::exchange(writes_, {}); }

 private:
  bool is_own(Holder holder) const;
  bool has_lapsed(const Hold& hold) const;
  bool is_finished(Party party) const;
  void review(Holder holder);
  void write(const Hold& hold);

  Agent self_;
  Ledger known_;  // all that was heard, and all that was written
  Entries writes_;
};

}  // namespace ferry::protocol::ledger
