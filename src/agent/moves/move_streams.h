// How many streams a transfer has, and the tickets by which its destination tells them apart.
#pragma once

#include <optional>

#include "protocol/move/messages.h"

namespace ferry::agent {

constexpr std::size_t lane_width_max = 16;

// Each state stream in use has a thread at both ends, so the ranks that leave together share the
// CPUs. Each path gets equally many streams.
std::size_t choose_lane_width(std::uint64_t largest_rank_bytes, std::size_t leaving_ranks,
                              std::size_t cpu_count, std::size_t path_count);

// The most streams that are of use to a transfer of so many ranks.
std::size_t useful_streams_max(std::size_t ranks, std::size_t cpu_count);

// On a node with a rank on every CPU, each snapshot needs a sender on many of them. Its lanes are
// wider, but no more streams are in use at once, and an idle one takes only a descriptor.
bool has_descriptors_for_wide_lanes(std::size_t ranks);
std::size_t choose_full_node_lane_width(std::uint64_t largest_rank_bytes, std::size_t cpu_count,
                                        std::size_t path_count);

// Of a StreamPool.
struct PoolShape {
  std::size_t lanes = 0;
  std::size_t width = 0;
};

// Narrows the lanes before it lets ranks wait for one.
PoolShape fit_pool(PoolShape wanted, std::size_t streams_max);

struct StreamPlace {
  std::size_t index = 0;  // in its lane; below `count`
  std::size_t count = 0;  // the width of the lane; 0 for the heartbeat's stream
  std::uint16_t lane = 0;
};
constexpr StreamPlace heartbeat_stream;

std::uint64_t stream_ticket(protocol::move::VoterId destination, StreamPlace place);

// Empty if the ticket is another transfer's.
std::optional<StreamPlace> place_of(std::uint64_t ticket, protocol::move::VoterId destination);

}  // namespace ferry::agent
