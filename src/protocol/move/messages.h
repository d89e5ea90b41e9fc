// What the source, the destination and the witness of a move say to each other. What passes between
// source and destination is wrapped in a transfer::Message, which names the ranks. Any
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

struct Failure {
  std::string reason;
  RetryPolicy retry_policy = RetryPolicy::try_elsewhere;
  bool has_lost_stream = false;  // a state stream broke first, so a network may be at fault
};

// ---- To the destination.

struct Prepare {};

struct Consent {
  VoterId destination;
  std::optional<RegisteredWitness> witness;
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
  std::uint64_t oldest_open = 0;  // the source's moves with a lower serial are over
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
  Bytes disks;                              // see image::Restorer::disks()
  std::uint32_t streams_max = streams_min;  // that its memory allows
  bool takes_wide_lanes = false;            // whose other streams are idle meanwhile
};

// The destination has the whole process, rebuilt and frozen.
struct Ready {};

// The destination never ran the rank, and never will in this move.
using DestinationAborted = Failure;

// The destination will run the rank as soon as it has the file locks of the source's copy.
struct Committed {};

struct Running {
  std::uint32_t control_messages = 0;  // those that the source does not count itself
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
