// Topic::launch: handing a job to agents, and asking whether they serve it.
//
// A launch has two rounds over one tree of connections. Offers go down and reserve every agent, and
// only when all have accepted does Start follow. A reservation ends with its connection, so a
// launch that fails leaves nothing to undo, and no late or repeated message can start a rank twice.
#pragma once

#include <array>
#include <variant>

#include "base/bytes.h"
#include "protocol/interface.h"
#include "protocol/job_spec.h"
#include "protocol/tree/messages.h"

namespace ferry::protocol {

struct NodeRange {
  NodeId first = 0;
  NodeId end = 0;
};

// The receiver is the first node of the range, and forwards the offer to the other nodes. The
// answer is Accepted if they all accept, and otherwise Declined.
struct Offer {
  std::string version;  // of ferry
  JobSpec spec;
  NodeRange nodes;
  std::array<std::byte, 32> permit{};     // derived from the root key
  bool running = false;                   // the job already runs: join it at once, with no ranks
  std::vector<Incarnation> predecessors;  // if it runs: the node's earlier agents
  std::vector<tree::Identity> replaced;   // and the replaced agents of other nodes
  bool on_tunnel = false;  // if it runs: as its agents found, since the node's tunnel may be down
  ledger::Entries holds;   // if it runs: as in tree::Absent
};

struct Start {};
struct Stay {};  // answered by Accepted
// To an agent that was started for a job that will not run, or whose node is drained: exit.
// Answered by Accepted.
struct Dismiss {};
struct Ping {};     // answered by Serving
struct AskSpec {};  // answered by JobSpec
// Answered by the Cpu that the receiver has in common with the others, or by Declined.
struct AskCpu {
  std::vector<NodeSpec> others;
  std::array<std::byte, 32> permit{};  // as in an Offer
};
// Answered by a list of Interface.
struct AskInterfaces {
  NodeId asker = 0;
};
struct AskAddresses {};  // answered by Addresses
struct AskDisks {};      // answered by Disks

// From a caller with a ticket. Answered by EncryptedKey, Declined, or Serving if the job is not
// here.
struct AskKey {
  std::string public_key;
};

// Answered by PathTried, which returns the padding.
struct TryPath {
  Bytes padding;
};

// Answered by Accepted.
struct SetNodeTimeout {
  tree::NodeTimeout node_timeout;
};

// To the root: the scheduler has given these nodes up. Answered by Accepted.
struct NodesDown {
  std::vector<NodeId> nodes;
};

// From `ferry watch`. Answered by WatchClaimed.
struct ClaimWatch {
  std::uint64_t watch = 0;
  bool takes_over = false;  // from any other
  bool acts = false;        // already, so it takes over from one that does not
};

// To the root. Answered by Accepted or Declined.
struct Replace {
  ledger::Replacement replacement;
};

// Answered by Accepted, which does not mean that any other node knows of it.
struct WriteLedger {
  std::variant<ledger::RollLead, ledger::RollStep, ledger::Hold> entry;
};

struct AskBoot {};  // answered by Boot

struct Boot {
  std::uint64_t number = 0;  // as NodeReport::boot
  Incarnation agent = 0;
  bool ends_soon = false;                      // a shutdown of the host is scheduled, or under way
  std::optional<std::uint64_t> first_in_roll;  // the first number since a roll has closed the node
  std::string why_closed;                      // empty if it takes ranks
};

struct Accepted {};

struct WatchClaimed {
  bool is_granted = false;  // not while another watch serves the job
};

struct EncryptedKey {
  std::string delivery;
};

struct PathTried {
  std::string ends;  // of the connection, as the called agent sees them
  Bytes padding;
};

struct Addresses {
  std::vector<std::string> ips;  // by node: the name server's last answer, if there was one
};

struct Disks {
  Bytes encoded;  // an image::local::Disks; empty if the agent cannot tell
};

struct Cpu {
  std::vector<std::string> features;
};

struct Declined {
  std::string reason;
  bool free_soon = false;
};

struct Serving {
  bool this_job = false;
  std::optional<tree::Ending> ending;  // if the agent has served this job to its end
  std::uint64_t replacements = 0;      // as JobSpec::count_replacements()
  bool has_ended = false;              // it serves the job, whose ranks are being ended or are gone
  bool misses_ranks = false;           // it serves the job, and cannot tell whether that goes on
  bool has_running_rank = false;
  Address root;  // of the agent's tree, if it serves the job
};

using LaunchRequest = std::variant<Ping, Offer, Start, Dismiss, AskSpec, AskCpu, Stay,
                                   AskInterfaces, TryPath, AskAddresses, AskKey, SetNodeTimeout,
                                   NodesDown, ClaimWatch, AskDisks, Replace, WriteLedger, AskBoot>;
using LaunchReply = std::variant<Serving, Accepted, Declined, JobSpec, Cpu, std::vector<Interface>,
                                 PathTried, Addresses, EncryptedKey, WatchClaimed, Disks, Boot>;

}  // namespace ferry::protocol
