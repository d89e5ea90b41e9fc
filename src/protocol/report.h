// What a node reports about itself. The job's state is only the sum of these reports. So the node
// that holds the sum can be lost and replaced.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/disk_copy.h"
#include "base/disk_identity.h"
#include "base/time.h"
#include "protocol/home/store_entry.h"
#include "protocol/ids.h"
#include "protocol/move_phase.h"

namespace ferry::protocol {

enum class RankStage : std::uint8_t {
  started,      // has not reached MPI_Init
  initialized,  // has been through MPI_Init
  finalized,    // has been through MPI_Finalize
  mpi_ended,    // its MPI process has then ended, and others of its processes may run on
};

constexpr bool has_mpi_process(RankStage stage) {
  return stage == RankStage::initialized || stage == RankStage::finalized;
}

// A wrapper may run several MPI programs, one after the other. Only those with equal numbers talk.
struct MpiProgram {
  std::uint32_t number = 0;  // of those that the rank has run before
  std::int32_t pid = 0;      // as it sees it; 0 before the first
  // It is through MPI_Finalize, and its own launcher would now let the others outlast its failure.
  bool may_fail_alone = false;
  bool may_die_alone = false;  // likewise, if a signal kills it
  bool operator==(const MpiProgram&) const = default;
};

struct RankReport {
  Rank rank = 0;
  Epoch epoch = 0;
  std::int32_t pid = 0;  // as the node's shell sees it
  RankStage stage = RankStage::started;
  bool exited = false;           // with `exit_status`; any other end stops the job
  std::string obstacle;          // why it cannot move; empty if no lasting reason is known
  std::string rdma_port;         // the last that it has opened on this node, unless that has failed
  MpiProgram program;            // the last that has started
  std::uint8_t exit_status = 0;  // not 0 only if it has failed alone
  bool has_store = false;        // its local files are in a private store, which no other node sees
  bool shares_memory = false;    // with ranks of its group, so no move may part those that do
  bool operator==(const RankReport&) const = default;
};

// Where ranks that have moved have their local files.
struct StoreReport {
  struct Copy {
    std::string root;
    std::string path;  // at which the node's shell finds what the ranks see at `root`
    bool operator==(const Copy&) const = default;
  };
  std::vector<Rank> ranks;
  std::vector<Copy> copies;
  bool operator==(const StoreReport&) const = default;
};

// Source and destination both report a move, so that either can name its phase if the other dies.
struct MoveReport {
  Rank rank = 0;
  NodeId source = 0;
  NodeId destination = 0;
  MovePhase phase = MovePhase::prepare;
  bool in_doubt = false;  // the source has consented, and cannot learn how the vote has ended
  std::uint64_t memory_bytes = 0;  // from the source, once it has inspected the rank
  bool operator==(const MoveReport&) const = default;
};

enum class Cordon : std::uint8_t { open, draining, drained };

// See drain/common_stalls.h.
constexpr std::uint32_t all_stalls = UINT32_MAX;
enum class StallReadiness : std::uint8_t {
  some_are_not_ready,
  all_are_ready,
  no_other_drain,
  storm,  // many nodes are being drained, and some are not ready; stall 0 asks only the former
};

// The node's interfaces for new links, and for the state of ranks, to the nodes that it has needed.
struct NetworkUse {
  std::vector<std::string> messages;
  std::vector<std::string> state;
  bool operator==(const NetworkUse&) const = default;
};

// What a drain would carry now, and how long the fastest method would take.
struct DrainEstimate {
  std::uint64_t bytes = 0;
  Duration time{};
  std::uint64_t link_bytes_per_second = 0;
  bool operator==(const DrainEstimate&) const = default;
};

// Of the moves from a node, since it last had none.
struct DrainProgress {
  std::uint64_t sent_bytes = 0;
  std::uint64_t total_bytes = 0;  // it grows if pages have to be sent again
  std::uint64_t bytes_per_second = 0;
  bool operator==(const DrainProgress&) const = default;
};

struct NodeReport {
  NodeId node = 0;
  Incarnation incarnation = 0;
  std::int32_t pid = 0;
  Cordon cordon = Cordon::open;
  std::uint32_t free_slots = 0;
  std::uint64_t free_memory_bytes = 0;
  std::vector<RankReport> ranks;
  std::vector<MoveReport> moves;
  std::string suspicion;  // why the node seems to hold the job back; empty if it does not
  bool quitting = false;  // its agent has had SIGTERM
  // Differs from `cordon` after a failed drain, which keeps the cordon.
  bool drain_under_way = false;
  bool awaits_machine =
      false;               // its drain has no room, or only crowded room, in a job that borrows
  bool is_rolled = false;  // a roll has closed it, and expects it back
  std::uint32_t stalls_ready = all_stalls;  // of its drain
  std::uint64_t boot = 0;                   // changes when the node's machine reboots
  NetworkUse networks;
  std::uint32_t allocation = 0;    // Slurm's id of the one that its agent runs in
  bool has_news_of_files = false;  // it has tried to bring its stores home, and must be asked
  DiskIdentity disks;
  std::uint32_t largest_group = 0;     // the most of its running ranks that must move together
  std::uint64_t placements_taken = 0;  // see placement::Ticket
  DrainEstimate drain_estimate;
  DrainProgress drain_progress;
  std::vector<StoreReport> stores;
  std::vector<home::StoreEntry> store_entries;  // for the launcher's record
  DiskCopy disk_copy;  // once it is drained: the last that ranks have taken of its own files
  bool operator==(const NodeReport&) const = default;
};

// Of a node that has left. False if nothing is known of it.
inline bool was_last_open(const NodeReport& report) {
  return report.incarnation != 0 && report.cordon == Cordon::open;
}

// Why the job is over. If there are several, the first one counts.
struct JobExit {
  std::int32_t exit_status = 0;
  std::string reason;  // for the user; empty if all went well
};

constexpr std::int32_t exit_stopped_by_ferry = 125;
constexpr const char* reason_of_stop_command = "the job was stopped by `ferry stop`";
constexpr std::int32_t exit_program_missing = 127;

}  // namespace ferry::protocol
