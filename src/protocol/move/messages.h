// What the source, the destination and the witness of a move say to each other, on Topic::move. Any
// message may be lost, repeated, or delayed for any length of time.
#pragma once

#include <compare>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/bytes.h"
#include "protocol/ids.h"
#include "protocol/move/memory_needs.h"
#include "protocol/move/outcome.h"

namespace ferry::protocol::move {

// Identifies one party in one move, for as long as the party remembers the move. An agent never
// issues the same id twice. So an agent that has restarted, or that has forgotten a move and then
// receives an old message, cannot vote in that move again. Forgetting is therefore always safe.
struct VoterId {
  Incarnation incarnation = 0;
  std::uint64_t serial = 0;
  auto operator<=>(const VoterId&) const = default;
};

// The source's VoterId.
using MoveId = VoterId;

struct RegisteredWitness {
  NodeId node = 0;
  VoterId voter_id;
};

// Another move between the same two nodes, which commits together with this one or not at all.
struct Companion {
  Rank rank = 0;
  MoveId move;
};

// ---- To the destination.

struct Prepare {
  Rank rank = 0;
  Epoch epoch = 0;  // the rank's epoch after the move
  MemoryNeeds memory;
  Bytes requirements;
  bool oversubscribes = false;  // the rank needs no free slot
};

struct Consent {
  VoterId destination;
  std::optional<RegisteredWitness> witness;
  std::vector<Companion> companions;  // the Consent of each names this move and all the others
};

// From the source or the witness.
struct Grant {
  VoterId voter;
};

// From the source, or forwarded by the witness: abort, unless the move has committed.
struct AbortDestination {};

// Also sent to the witness. The source needs nothing more, and the move may be forgotten.
struct Close {};

using ToDestination = std::variant<Prepare, Consent, Grant, AbortDestination, Close>;

// ---- To the witness.

struct Invite {
  Rank rank = 0;
  Epoch epoch = 0;
};

// The destination sends this to the witness and to the source.
struct RequestCommit {
  VoterId voter;
};

struct RequestAbort {
  VoterId voter;
};

// Tells the witness what the destination did, in case the source cannot hear the destination.
struct OutcomeReport {
  VoterId voter;
  bool committed = false;
};

using ToWitness = std::variant<Invite, RequestCommit, RequestAbort, OutcomeReport, Close>;

// ---- To the source, from the destination.

struct Booked {};
struct Prepared {
  std::string warning;
  Bytes disks;                // see image::Restorer::disks()
  std::string twin_obstacle;  // why the destination should not run a twin; empty if it can
  std::uint32_t streams_max = streams_min;  // that its memory allows
};

// The destination has the whole process, rebuilt and frozen.
struct Ready {
  std::string warning;  // includes that of Prepared
};

// The destination never ran the rank, and never will in this move.
struct DestinationAborted {
  std::string reason;
  RetryPolicy retry_policy = RetryPolicy::try_elsewhere;
  bool has_lost_stream = false;  // a state stream broke first, so a network may be at fault
};

// The destination will run the rank as soon as it has the file locks of the source's copy.
struct Committed {};

struct Running {
  std::uint32_t control_messages = 0;  // those that the source does not count itself
  std::string warning;                 // includes that of Ready
};

struct FromDestination {
  VoterId voter_id;
  std::variant<Booked, Prepared, Ready, RequestCommit, DestinationAborted, Committed, Running> news;
};

// ---- To the source, from the witness.

enum class VoteState : std::uint8_t {
  open,
  resigned,  // the witness's node is being drained
  commit_granted,
  abort_granted,
  committed,  // this state and the next are set by the destination's OutcomeReport
  destination_aborted,
};

struct FromWitness {
  VoterId voter_id;
  VoteState vote_state = VoteState::open;
};

using ToSource = std::variant<FromDestination, FromWitness>;

struct Message {
  MoveId move;
  std::variant<ToSource, ToDestination, ToWitness> body;
};

// The action that all three machines have in common.
struct Send {
  NodeId to = 0;
  Message message;
};

}  // namespace ferry::protocol::move
