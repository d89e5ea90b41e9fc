// The actions of a LinkRouter. Its driver owns the sockets, and identifies them by these numbers.
#pragma once

#include <vector>

#include "protocol/directory/messages.h"
#include "protocol/history/event.h"
#include "protocol/report.h"

namespace ferry::protocol::directory {

using Attempt = std::uint64_t;  // an outgoing connection: the serial of its Call
using Ticket = std::uint64_t;   // an incoming connection, numbered by the driver

// Connect to the callee's node and write the call.
struct Place {
  Call call;
};

// Close the connection, if it is still open.
struct HangUp {
  Attempt attempt = 0;
};

// Give the connection to the rank that dialled.
struct HandOver {
  Attempt attempt = 0;
  Rank caller = 0;
  Connected connected;
};

struct ReportFailure {
  Rank caller = 0;
  DialFailed failure;
};

// Give the connection to the rank that is called.
struct Admit {
  Ticket ticket = 0;
  Call call;
};

// Link two ranks of this node that have dialled each other, without waiting for an answer.
struct Join {
  Call call;
  Greeting crossing;  // the callee's, whose generation is the lower

  Incoming incoming() const {
    return {.peer = call.caller.rank, .greeting = call.greeting, .node = call.caller.location.node};
  }
  Connected connected() const {
    return {.peer = call.callee.rank,
            .generation = call.greeting.generation,
            .received = crossing.received,
            .node = call.callee.location.node};
  }
};

// Write the refusal and close the connection.
struct Refuse {
  Ticket ticket = 0;
  Refusal refusal;
};

struct Send {
  NodeId to = 0;
  Message message;
};

struct AskRoot {
  Rank rank = 0;
};

// Clamp the MSS of every later connection to that node.
struct UseSmallPackets {
  NodeId node = 0;
};

// Links to that node carry nothing, and must take the next best path.
struct LeavePath {
  NodeId node = 0;
};

// Exchange some bytes with that node's agent, on the path that links take.
struct TryPath {
  NodeId node = 0;
};

// A Note goes into the job's history. A JobExit stops the job.
using Action = std::variant<Place, HangUp, HandOver, ReportFailure, Admit, Join, Refuse, Send,
                            AskRoot, UseSmallPackets, LeavePath, TryPath, history::Note, JobExit>;
using Actions = std::vector<Action>;

}  // namespace ferry::protocol::directory
