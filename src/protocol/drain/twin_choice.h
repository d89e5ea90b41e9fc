// Chooses which ranks of a drain get a twin, by estimating the progress that the job would lose.
//
// Ranks without a twin are copied in the freeze, one after another on the node's link. Snapshots go
// one at a time, so each twin is behind by its own rank's copy time only, and the twins make that
// up during the same freeze. With N equal ranks the job then loses one copy time, and not N.
// Against that stand the stops for the snapshots, the CPU time that sending takes from the ranks,
// and the time for which the job stays on a slow node.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "protocol/ids.h"
#include "protocol/move/method.h"

namespace ferry::protocol::drain {

using RankProfiles = std::map<Rank, move::RankProfile>;

struct NodeResources {
  double link_bytes_per_second = 0;  // above zero
  std::uint32_t cpus = 1;            // above zero
  bool has_spare_cpus = false;
  double cpu_seconds_per_byte = 0;          // of sending
  double slowdown = 0;                      // as in Pace
  std::uint64_t buffer_bytes = UINT64_MAX;  // as in TwinPlan
  // What the job has lost for each byte of the snapshots so far. It replaces the estimate of that.
  std::optional<double> seconds_lost_per_snapshot_byte;
};

struct TwinChoice {
  std::vector<Rank> twins;  // in the order of their snapshots
  double seconds_lost = 0;
  double seconds_lost_without_twins = 0;
  bool catch_up = false;  // the twins are expected to gain on their ranks
};

// Why no choice could have a twin, whatever the link. Empty if the link is worth measuring.
std::string rule_out_twins(const RankProfiles& ranks, double slowdown);

TwinChoice choose_twins(const RankProfiles& ranks, const NodeResources& node);

// Whether the CPUs of a full node limit a copy, and not its link.
bool lacks_cpus_for_link(const NodeResources& node);

double frozen_bytes_per_second(const NodeResources& node);

// The seconds of progress that the job loses from now until it runs again, with these twins.
double estimate_loss(const RankProfiles& ranks, std::span<const Rank> twins,
                     const NodeResources& node);

// The bytes that the job and the logs of these twins send in a second.
double link_load(const RankProfiles& ranks, std::span<const Rank> twins);

// Whether the logs of these twins fit on the link beside the job's own messages.
bool logs_fit(const RankProfiles& ranks, std::span<const Rank> twins, const NodeResources& node);

}  // namespace ferry::protocol::drain
