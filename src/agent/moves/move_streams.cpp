#include "agent/moves/move_streams.h"

#include <algorithm>

#include "base/bytes.h"
#include "net/interfaces.h"

namespace ferry::agent {
namespace {

constexpr std::size_t streams_per_path_min = protocol::move::streams_min;
static_assert(streams_per_path_min * net::striped_paths_max <= state_streams_max);

// For less than this, a stream's handshake and buffers cost more time than its thread saves.
constexpr std::uint64_t bytes_per_stream_min = 64 * mebibyte;

// In a replay one move at a time must fill the link, perhaps on CPUs that it shares with ranks.
constexpr std::size_t node_streams_min = 64;

constexpr std::uint64_t tickets_per_move = (state_streams_max + 1) * state_streams_max;

}  // namespace

std::size_t choose_stream_count(std::uint64_t memory_bytes, std::size_t leaving_ranks,
                                std::size_t cpu_count, std::size_t path_count) {
  const std::size_t share = std::max(cpu_count, node_streams_min) / leaving_ranks;
  const std::size_t useful = std::min(share, memory_bytes / bytes_per_stream_min);
  return path_count *
         std::clamp(useful / path_count, streams_per_path_min, state_streams_max / path_count);
}

std::uint64_t stream_ticket(protocol::move::VoterId destination, StreamPlace place) {
  return (destination.incarnation + destination.serial) * tickets_per_move +
         place.count * state_streams_max + place.index;
}

std::optional<StreamPlace> place_of(std::uint64_t ticket, protocol::move::VoterId destination) {
  const std::uint64_t offset = ticket - stream_ticket(destination, heartbeat_stream);
  const StreamPlace place{offset % state_streams_max, offset / state_streams_max};
  if (offset == 0 || (offset < tickets_per_move && place.index < place.count)) return place;
  return std::nullopt;
}

}  // namespace ferry::agent
