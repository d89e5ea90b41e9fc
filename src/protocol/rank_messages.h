// The messages between a rank and its own agent. Each is one packet on the socket that the rank
// inherits. The agent makes the rank's links: it finds peers, proves the job's key and hands over
// connected descriptors. So a rank holds no address, port or key that a move could make stale.
#pragma once

#include <array>
#include <cstddef>
#include <string>
#include <variant>
#include <vector>

#include "base/time.h"
#include "protocol/ids.h"

namespace ferry::protocol {

// In the environment of every rank.
constexpr const char* agent_socket_variable = "FERRY_AGENT_FD";
constexpr const char* rank_variable = "FERRY_RANK";
constexpr const char* size_variable = "FERRY_SIZE";
constexpr const char* first_node_variable =
    "FERRY_FIRST_NODE";                                // the number of the one it began on
constexpr const char* group_variable = "FERRY_GROUP";  // the lowest rank of its group
constexpr const char* neighbours_variable = "FERRY_NEIGHBOURS";  // the ranks that began on its node
constexpr const char* link_variable = "FERRY_LINK";              // auto, tcp or rdma

// One attempt to give a channel a link. Only the two ranks interpret these numbers.
struct Greeting {
  std::uint64_t generation = 0;  // of two links for one channel, the higher wins
  std::uint64_t received = 0;    // the caller's count of frames, where the callee resumes sending
  bool offers_rdma = false;      // then a link between nodes begins with a handshake
};

// The first bytes that a called rank writes on a link it accepts, as encode() gives them. It
// declines by closing the link. The caller's agent reads and checks them.
struct Welcome {
  std::array<std::byte, 32> proof{};  // as given in Incoming
  std::uint64_t received = 0;
};

// ---- From the rank.

// The first message, sent once: the channels and the capture thread are ready.
struct Initialized {
  std::int32_t pid = 0;  // as it sees it; under a wrapper the agent has started another process
};

struct Finalized {
  bool may_fail_alone = false;  // see MpiProgram
  bool may_die_alone = false;
};

// MPI_Abort, or libferry has found something that must stop the job.
struct Abort {
  std::int32_t exit_status = 0;
  std::string reason;
};

// Answered by Connected or DialFailed, however long the peer takes to find. A newer Dial for the
// same peer replaces it, and so does Flush.
struct Dial {
  Rank peer = 0;
  Greeting greeting;
};

// Asks for a port of the node's relay. Flush cancels it.
struct AskForRelay {};

// Every link is closed. The rank sends nothing more until Resume, so it can be frozen at any point.
struct Flushed {
  std::uint32_t channels = 0;
  std::uint32_t control_messages = 0;  // markers sent and received
};

// Answers Resume, after a Dial for each channel that was flushed.
struct Resumed {
  std::uint32_t channels_greeted = 0;
};

// How long the program has waited for messages. The agent reads it out of the rank's memory.
struct WaitingClock {
  // Shows that the memory is the rank's, and not a wrapper script's.
  std::uint64_t mark = 0x6665'7272'7920'7761;
  Duration waited{};
};

// Where the agent can read the rank's counters. The rank sends this to each new agent.
struct CounterAddresses {
  std::uint64_t waiting_clock = 0;
  std::uint64_t replay_control = 0;  // see base/replay_control.h
};

// The rank has opened or lost its RDMA port, or a link has fallen back to TCP.
struct RdmaState {
  std::string port;      // empty if it has none open
  std::string fallback;  // the reason, for the first fallback since the rank has started or resumed
};

// Asked by a rank that holds its senders back. FreezeAnswer may never come; ask again.
struct FreezeQuestion {
  bool stands_still = false;  // for lack of room, and has done so for a while
};

// Asks for new memory that ranks of one group share. Each member asks with the same values, and
// again after every Resume until it has the GroupMemoryAnswer.
struct AskForGroupMemory {
  std::uint64_t id = 0;  // random
  std::uint64_t bytes = 0;
  std::vector<Rank> members;
};

// The rank has unmapped that memory, or has never got it.
struct ReleaseGroupMemory {
  std::uint64_t id = 0;
};

// Asks for a seat on a board: memory that the ranks of one roster share for their collectives,
// while they run on one node. A rank unmaps it before it flushes.
struct AskForSeat {
  std::uint64_t roster = 0;
  std::uint32_t seats_max = 0;
  std::uint64_t common_bytes = 0;
  std::uint64_t seat_bytes = 0;
};

using FromRank =
    std::variant<Initialized, Finalized, Abort, Dial, Flushed, Resumed, CounterAddresses, RdmaState,
                 FreezeQuestion, AskForGroupMemory, ReleaseGroupMemory, AskForSeat, AskForRelay>;

// ---- From the agent. Links come as descriptors: a non-blocking stream socket and, for a peer on
// the same node, three memfds after it: the rings, the rank's own inbox and the peer's. The first
// is empty, and the called rank sizes it before it writes its Welcome.

struct Incoming {
  Rank peer = 0;
  Greeting greeting;
  std::array<std::byte, 32> proof{};
  bool is_translated = false;  // NAT or a proxy lies between the two nodes
  NodeId node = 0;             // the peer's
};

struct Connected {
  Rank peer = 0;
  std::uint64_t generation = 0;
  std::uint64_t received = 0;  // from the peer's Welcome
  bool is_translated = false;
  NodeId node = 0;
};

struct DialFailed {
  Rank peer = 0;
  std::uint64_t generation = 0;
  bool peer_exited = false;  // final; if false, the peer declined or the link broke
};

// A link to the relay comes with it, as to a peer on the same node that has sized the rings. If
// none does, all links of the rank are direct.
struct RelayAnswer {
  NodeId node = 0;
  std::uint32_t ranks_on_node = 0;  // on the job's fullest, at the launch
};

// After Flush the agent sends nothing but Resume, here or from the rank's new node.
struct Flush {};
struct Resume {};

// The rank must not start its first child process until the lease ends or Resume arrives.
struct CloseForkGate {
  Duration lease{};
};

struct FreezeAnswer {
  bool amid_freezes = false;     // some rank of the job is between its flush and its resume
  std::uint64_t room_bytes = 0;  // the most that the rank may now take in beyond what it has
};

// Goes to all members at once, when all run on this node and have asked. A memfd comes with it. The
// rank maps and closes that before it acts on a later Flush.
struct GroupMemoryAnswer {
  std::uint64_t id = 0;
  std::string failure;  // empty if there is a memfd
};

// A memfd comes with it, unless the agent could make none.
struct SeatAnswer {
  std::uint64_t roster = 0;
  std::uint64_t board = 0;  // random, above 0
  std::uint32_t seat = 0;
  std::uint32_t seat_count = 0;
};

using ToRank = std::variant<Incoming, Connected, DialFailed, Flush, Resume, CloseForkGate,
                            FreezeAnswer, GroupMemoryAnswer, SeatAnswer, RelayAnswer>;

// What an MPI program has left unread in the socket must not reach the rank's next one.
struct Addressed {
  ToRank message;
  std::int32_t pid = 0;  // from Initialized; 0 for any process
};

}  // namespace ferry::protocol
