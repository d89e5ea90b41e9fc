// Where ranks start on a list of nodes.
#pragma once

#include <span>

#include "cli/launch/hosts.h"

namespace ferry::cli {

// How many ranks each node gets.
enum class Distribution : std::uint8_t {
  even,       // as equal as the slots allow
  by_slot,    // each node gets its usual ranks before the next gets any; the rest go evenly
  in_rounds,  // the same, but round after round, and with no limit: Hydra's way
};

struct LayoutOptions {
  std::optional<std::uint32_t> ranks;
  std::optional<std::uint32_t> ranks_per_node;
  bool oversubscribe = false;
  std::optional<Distribution> distribution;      // by_slot with ranks_per_node, and otherwise even
  bool cyclic = false;                           // neighbouring ranks go to different nodes
  std::optional<std::uint32_t> ranks_per_round;  // srun's plane, which keeps to the slots
};

constexpr std::uint32_t ranks_max = 1'000'000;

// For each rank, the index of its host.
Result<std::vector<NodeId>> lay_out(std::span<const Host> hosts, const LayoutOptions& wishes);

}  // namespace ferry::cli
