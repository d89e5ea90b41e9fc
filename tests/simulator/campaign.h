// The simulator's jobs. Each returns whether every promise was kept.
#pragma once

#include <cstdint>

namespace ferry::simulator {

// With a trace.
bool replay(std::uint64_t seed);

// Stops at the first violation, and prints its seed.
bool run_seeds(std::uint64_t first_seed, std::uint64_t count, unsigned threads);

// Cuts of about the node timeout and more. A single seed is traced.
bool try_long_cuts(std::uint64_t first_seed, std::uint64_t count);

// One transfer of several ranks for each seed. A single seed is traced.
bool try_transfers(std::uint64_t first_seed, std::uint64_t count);

// One roll of all nodes for each seed. A single seed is traced.
bool try_rolls(std::uint64_t first_seed, std::uint64_t count);

// Each scenario that once showed a bug, once for each seed. A single seed is traced.
bool try_regressions(std::uint64_t first_seed, std::uint64_t count);

// Counts the control messages of one drain, in a job of this size and in one of 128 ranks.
bool compare_scale(std::uint32_t rank_count, std::uint32_t node_count);

// Prints the root's work in a job of this size, and checks the size of a view.
bool measure_root(std::uint32_t rank_count, std::uint32_t node_count);

// Each storm runs on that many nodes, and on an eighth of them.
bool run_storms(std::uint64_t first_seed, std::uint64_t count, std::uint32_t node_count);
bool replay_storm(std::uint64_t seed, std::uint32_t node_count);

// The lives of stores, with crashes and lost disks.
bool try_stores(std::uint64_t first, std::uint64_t count);

}  // namespace ferry::simulator
