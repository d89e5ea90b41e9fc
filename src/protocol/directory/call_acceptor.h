// Decides on incoming calls. Each is admitted to its rank, parked until the rank can take it, or
// refused.
#pragma once

#include <map>
#include <optional>

#include "protocol/directory/actions.h"
#include "protocol/directory/locations.h"

namespace ferry::protocol::directory {

constexpr std::size_t parked_calls_max = 256;

// The state of a rank on this node. After `program_ended` it may start another MPI program.
enum class Presence : std::uint8_t { absent, starting, listening, program_ended, exited };

class CallAcceptor {
 public:
  CallAcceptor(const Locations& locations, Actions& actions)
      : locations_(locations), actions_(actions) {}

  void on_call(Ticket ticket, const Call& call);

  void set_presence(Rank rank, Presence presence, Epoch epoch, std::uint32_t program = 0);
  void set_held(Rank rank, bool held);
  void reconsider(Rank callee);

  // The rank's epoch, if the rank is here and may be given links.
  std::optional<Epoch> running_epoch(Rank rank) const;
  std::uint32_t program_of(Rank rank) const { return queues_.at(rank).program; }  // if it runs

 private:
  using Stamp = std::pair<Epoch, std::uint64_t>;  // orders the calls of one rank
  struct CallQueue {
    Presence presence = Presence::absent;
    Epoch epoch = 0;                     // of the rank on this node; 0 if it is absent
    std::uint32_t program = 0;           // its MpiProgram::number
    bool held = false;                   // the rank is in a move, so its calls are parked
    std::map<Rank, Stamp> newest_calls;  // by caller; each only rises
  };
  struct Parked {
    Ticket ticket = 0;
    Call call;
  };

  void decide(Ticket ticket, const Call& call);
  void park(Ticket ticket, const Call& call);
  void refuse(Ticket ticket, const Call& call, Refusal::Reason reason);

  const Locations& locations_;
  Actions& actions_;
  std::map<Rank, CallQueue> queues_;  // has an entry exactly for the ranks that are present or held
  // By callee and caller, and at most parked_calls_max. Every callee is held, or has yet to start
  // the caller's program.
  std::map<std::pair<Rank, Rank>, Parked> parked_;
};

}  // namespace ferry::protocol::directory
