#include "protocol/relay/routes.h"

#include <algorithm>

#include "base/bytes.h"

namespace ferry::protocol::relay {
namespace {

// Those of a halo in three dimensions, and a few for reductions. An agent's one thread makes the
// links of all its ranks, and takes most of a second for the second number.
constexpr std::size_t first_direct_links_of_rank = 32;
constexpr std::size_t first_direct_links_of_node = 1024;

// A new direct link costs about as much as this many detours through the relays, or one for each
// rank that waits for the same agent.
constexpr std::uint32_t points_for_change = 32;

// The relays take as long to copy this much as to pass on a lone message.
constexpr std::size_t bytes_for_point = 16 * kibibyte;
// A longer message saves less in system calls than its copies cost.
constexpr std::size_t short_bytes_max = 2 * kibibyte;

// A burst to this many peers is part of an all-to-all, whose direct links would be too many. Those
// that exist are kept.
constexpr std::size_t wide_burst_min = 40;

}  // namespace

Routes::Routes(Rank self, std::uint32_t size, std::pmr::memory_resource& memory)
    : self_(self), peers_(size, &memory), burst_(&memory), misrouted_(&memory) {}

void Routes::arrive(NodeId node, std::uint32_t ranks_on_node) {
  node_ = node;
  ranks_on_node_ = std::max(ranks_on_node, 1U);
}

void Routes::leave() {
  ranks_on_node_ = 1;
  for (Peer& known : peers_) {
    if (known.route == Route::relayed) known.route = Route::undecided;
  }
}

std::size_t Routes::first_direct_links() const {
  return std::min(first_direct_links_of_rank, first_direct_links_of_node / ranks_on_node_);
}

bool Routes::relays(Rank peer, bool has_enough_direct_links) const {
  const Route route = peers_[peer].route;
  return route == Route::undecided ? has_enough_direct_links : route == Route::relayed;
}

void Routes::choose(Rank peer, bool is_relayed) {
  Peer& known = peers_[peer];
  const Route route = is_relayed ? Route::relayed : Route::direct;
  if (route == known.route) return;
  known.route = route;
  known.points = 0;
}

void Routes::note_link(Rank peer, NodeId node, bool is_relayed) {
  peers_[peer].node = node;
  choose(peer, is_relayed);
}

void Routes::note_message(Rank peer, std::size_t bytes) {
  Peer& known = peers_[peer];
  if (!known.is_in_burst) burst_.push_back(peer);
  known.is_in_burst = true;
  if (bytes <= short_bytes_max) return;
  known.has_long_message = true;
  if (known.route == Route::relayed)
    known.points = std::min<std::size_t>(known.points + bytes / bytes_for_point, UINT16_MAX);
}

std::span<const Rank> Routes::end_burst() {
  misrouted_.clear();
  for (const Rank peer : burst_) judge(peer, burst_.size() >= wide_burst_min);
  burst_.clear();
  return misrouted_;
}

void Routes::judge(Rank peer, bool is_in_wide_burst) {
  Peer& known = peers_[peer];
  const bool gains_from_relay = is_in_wide_burst && known.node != node_ && !known.has_long_message;
  known.is_in_burst = known.has_long_message = false;
  if (known.route != Route::relayed) return;
  known.points = std::clamp(known.points + (gains_from_relay ? -1 : 1), 0, UINT16_MAX);
  if (known.points >= points_needed(peer)) misrouted_.push_back(peer);
}

// The two ends of an exchange would otherwise both dial.
std::uint32_t Routes::points_needed(Rank peer) const {
  const bool goes_first = (self_ < peer) == ((self_ + peer) % 2 == 0);
  const std::uint32_t points = std::max(points_for_change, ranks_on_node_);
  return goes_first ? points : 3 * points / 2;
}

}  // namespace ferry::protocol::relay
