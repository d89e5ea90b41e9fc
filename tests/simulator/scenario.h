// What a run sets out to do. The rest is left to the dice as it goes.
#pragma once

#include "base/disk_identity.h"
#include "protocol/channel/host.h"
#include "protocol/job_spec.h"
#include "simulator/network.h"

namespace ferry::simulator {

struct PlannedMessage {
  Duration at{};
  Rank to = 0;
  std::uint32_t bytes = 0;
};

struct Scenario {
  protocol::JobSpec spec;
  protocol::channel::Limits limits;
  std::vector<std::vector<PlannedMessage>> messages;  // of each rank, by time

  Weather weather;
  Duration jitter = 0s;
  std::size_t socket_buffer_bytes = 64 * kibibyte;
  Duration work_max = 1ms;                    // that one step of a move takes
  Duration precopy_time{};                    // in addition to that
  Duration copy_time{};                       // likewise
  std::map<NodeId, Duration> precopy_delays;  // of single nodes, in addition to precopy_time
  Duration precopy_time_of(NodeId node) const {
    return precopy_time + (precopy_delays.contains(node) ? precopy_delays.at(node) : 0s);
  }
  std::uint32_t slow_path_percent = 12;
  std::uint32_t slow_node_percent = 15;
  std::uint32_t whim_percent = 0;  // of receives that come late, and of steps that fail

  // Moves, drains and faults crowd around these times, as the messages do.
  std::vector<Duration> episodes;
  std::uint32_t fault_percent = 0;
  bool hosts_may_die = false;
  Duration heal_at{};
  bool must_not_stop = false;  // however long the faults last

  std::uint32_t nodes_per_host = 1;  // neighbours by number, which share every disk
  DiskIdentity disks_of(NodeId node) const { return {.kernel = 1 + node / nodes_per_host}; }

  // Faults may then outlast the node timeout, which is allowed to stop the job.
  bool in_cooldown() const { return !must_not_stop && spec.node_timeout < 2 * heal_at + 10s; }
};

// A small job with tight limits, in which anything may happen.
Scenario draw_scenario(Dice& dice);

// Six nodes and no faults. Ranks 0 and 1 talk at the start, at `talk_at`, and when all is over.
// Rank 2 exits at once.
constexpr Duration quiet_job_node_timeout = 60s;
Scenario draw_quiet_job(Dice& dice, std::vector<NodeId> first_nodes, Duration talk_at);

// A halo exchange with 26 neighbours on a torus, with ferry's real limits and no faults. One node
// has ranks 0 to 3 and the last is a spare. At `late_pairs_at`, far ranks first write to those
// four.
constexpr Duration halo_drain_at = 600ms;
constexpr Duration late_pairs_at = 4s;
Scenario halo_scenario(std::uint32_t rank_count, std::uint32_t node_count, NodeId drained);

}  // namespace ferry::simulator
