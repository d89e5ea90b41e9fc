// Picks the CPUs for a rank. They are claimed across the whole machine, so that stand-in nodes and
// jobs that share it keep out of each other's way without knowing of each other.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "agent/hosting/cpu_topology.h"
#include "protocol/seating.h"

namespace ferry::agent {

struct CpuClaim {
  std::vector<int> cpus;        // empty if the rank stays unbound
  std::shared_ptr<void> token;  // the CPUs are taken while this lives
  std::string warning;          // if it stays unbound against the user's request
};

enum class ClaimFor : std::uint8_t { launch, move };

// A rank gets the place that its launcher gave it on its first node, or else the next that is free.
// Where none is, it is better off unbound than sharing one.
CpuClaim claim_cpus(const protocol::JobSpec& spec, const CpuTopology& topology, Rank rank,
                    const protocol::Seat& seat, ClaimFor purpose);

}  // namespace ferry::agent
