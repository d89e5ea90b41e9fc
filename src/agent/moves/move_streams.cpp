#include "agent/moves/move_streams.h"

#include <unistd.h>

#include <algorithm>

#include "base/bytes.h"
#include "net/interfaces.h"

namespace ferry::agent {
namespace {

using protocol::move::streams_min;

constexpr std::size_t streams_per_path_min = streams_min;

// For less than this, a stream's handshake and buffers cost more time than its thread saves.
constexpr std::uint64_t bytes_per_stream_min = 64 * mebibyte;

// In a replay one rank at a time must fill the link, perhaps on CPUs that it shares with ranks.
constexpr std::size_t node_streams_min = 64;

constexpr std::uint64_t tickets_per_lane = (lane_width_max + 1) * lane_width_max;
constexpr std::uint64_t tickets_per_transfer = tickets_per_lane << 16;

constexpr std::size_t full_node_streams_max = 512;

// So many streams fill a link.
constexpr std::size_t lane_width_for_link = 8;
static_assert(streams_per_path_min * net::striped_paths_max <= lane_width_for_link);

std::size_t round_to_paths(std::size_t width, std::size_t path_count) {
  return path_count * std::max(width / path_count, streams_per_path_min);
}

}  // namespace

std::size_t choose_lane_width(std::uint64_t largest_rank_bytes, std::size_t leaving_ranks,
                              std::size_t cpu_count, std::size_t path_count) {
  const std::size_t share = std::max(cpu_count, node_streams_min) / leaving_ranks;
  return round_to_paths(
      std::min({share, largest_rank_bytes / bytes_per_stream_min, lane_width_for_link}),
      path_count);
}

bool has_descriptors_for_wide_lanes(std::size_t ranks) {
  constexpr std::size_t per_rank = 32;
  const std::size_t limit = sysconf(_SC_OPEN_MAX);
  return limit >= 3 * full_node_streams_max + per_rank * ranks;
}

std::size_t choose_full_node_lane_width(std::uint64_t largest_rank_bytes, std::size_t cpu_count,
                                        std::size_t path_count) {
  return round_to_paths(std::min({cpu_count, full_node_streams_max / cpu_count,
                                  2 * largest_rank_bytes / bytes_per_stream_min, lane_width_max}),
                        path_count);
}

std::size_t useful_streams_max(std::size_t ranks, std::size_t cpu_count) {
  return std::min(ranks * lane_width_for_link, std::max(streams_min * cpu_count, node_streams_min));
}

PoolShape fit_pool(PoolShape wanted, std::size_t streams_max) {
  const std::size_t width = std::clamp(streams_max / wanted.lanes, streams_min, wanted.width);
  return {std::clamp<std::size_t>(streams_max / width, 1, wanted.lanes), width};
}

std::uint64_t stream_ticket(protocol::move::VoterId destination, StreamPlace place) {
  return (destination.incarnation + destination.serial) * tickets_per_transfer +
         place.lane * tickets_per_lane + place.count * lane_width_max + place.index;
}

std::optional<StreamPlace> place_of(std::uint64_t ticket, protocol::move::VoterId destination) {
  const std::uint64_t offset = ticket - stream_ticket(destination, heartbeat_stream);
  const StreamPlace place{offset % lane_width_max, offset % tickets_per_lane / lane_width_max,
                          static_cast<std::uint16_t>(offset / tickets_per_lane)};
  if (offset == 0 || (offset < tickets_per_transfer && place.index < place.count)) return place;
  return std::nullopt;
}

}  // namespace ferry::agent
