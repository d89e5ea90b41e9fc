#include "rank/engine/bundles.h"

#include <algorithm>

#include "base/log.h"

namespace ferry::rank {
namespace {

using protocol::channel::for_each_detour;

// A longer message saves less in system calls than its copies cost.
constexpr std::size_t bundled_bytes_max = 4 * kibibyte;
// A burst must have so many peers that share their node with another of its peers.
constexpr std::size_t bundled_peers_min = 8;

// A link is bundled after 32 such bursts. The messages of a few sums may come between two of them.
constexpr int points_of_burst = 4;
constexpr int points_for_bundles = 128;
constexpr int points_max = 160;

// A rank helps for some milliseconds after its own burst, when its mates have theirs.
constexpr unsigned helping_polls = 16384;

}  // namespace

Bundles::Bundles(protocol::channel::Channels& channels, Batching& batching, Rank self,
                 std::uint32_t size, std::pmr::memory_resource& memory)
    : channels_(channels),
      batching_(batching),
      self_(self),
      peers_(size, &memory),
      destinations_(&memory),
      burst_(&memory),
      taken_(&memory),
      arrived_(&memory) {}

void Bundles::arrive(NodeId node, link::Boxes boxes) {
  leave();
  node_ = node;
  boxes_.emplace(std::move(boxes));
}

void Bundles::leave() {
  if (is_holding_) stop_holding();
  destinations_.clear();
  boxes_.reset();
}

bool Bundles::begin_message(Rank peer, std::size_t bytes) {
  Peer& known = peers_[peer];
  if (!boxes_ || !known.has_link || bytes > bundled_bytes_max) return false;
  if (!std::exchange(known.is_in_burst, true)) burst_.push_back(peer);
  if (known.points < points_for_bundles || Clock::now() < suspended_until_) return false;
  expects_more_ = bundled_.add(0);
  return takes_this_message_ = true;
}

void Bundles::end_message() {
  if (std::exchange(takes_this_message_, false) && !expects_more_) send_held();
}

Bundles::Destination& Bundles::destination_for(NodeId node) {
  const auto found = std::ranges::find(destinations_, node, &Destination::node);
  if (found != destinations_.end()) return *found;
  log_debug("rank {}: sends bundles to node {}", self_, node);
  return destinations_.emplace_back(node, boxes_->box_for(node),
                                    std::pmr::string(destinations_.get_allocator()));
}

bool Bundles::take(const Address& address, std::span<const ByteView> frame) {
  if (!takes_this_message_) return false;
  std::pmr::string& held = destination_for(peers_[address.to].node).held;
  if (held.size() + sizeof address + total_bytes(frame) > link::Box::bytes_max) {
    expects_more_ = false;
    return false;
  }
  held.append(as_text(address.bytes()));
  for (const ByteView piece : frame) held.append(as_text(piece));
  if (!std::exchange(is_holding_, true)) batching_.held(Clock::now());
  return true;
}

void Bundles::send_and_review() {
  send_held();
  bundled_.end();
  review_burst();
}

void Bundles::review_burst() {
  const auto node_of = [this](Rank peer) { return peers_[peer].node; };
  std::ranges::sort(burst_, {}, node_of);
  const auto has_company = [&](Rank peer) {
    return std::ranges::equal_range(burst_, node_of(peer), {}, node_of).size() > 1;
  };
  const bool pays =
      std::cmp_greater_equal(std::ranges::count_if(burst_, has_company), bundled_peers_min);
  for (const Rank peer : burst_) {
    Peer& known = peers_[peer];
    const int gain = pays && has_company(peer) ? points_of_burst : -1;
    known.points = static_cast<std::uint8_t>(std::clamp(known.points + gain, 0, points_max));
    known.is_in_burst = false;
  }
  burst_.clear();
}

// A program that computes while its frames are held is late again and again. One late burst means
// only that the rank was interrupted, and a rank that then stopped bundling would hold up all
// others.
void Bundles::stop_holding() {
  constexpr int lateness_of_burst = 16;
  constexpr int lateness_max = 3 * lateness_of_burst;
  constexpr int suspension_factor = 100;
  const Instant now = Clock::now();
  if (batching_.is_late(now)) {
    lateness_ = std::min(lateness_ + lateness_of_burst, lateness_max);
    if (lateness_ == lateness_max)
      suspended_until_ = now + suspension_factor * timeouts::batch_hold_max;
  } else if (lateness_ > 0 && burst_.size() >= bundled_peers_min) {
    --lateness_;
  }
  batching_.released(now);
  is_holding_ = false;
}

// All frames are in the boxes before the first write, so that mates can share the writes.
void Bundles::send_held() {
  if (!is_holding_) return;
  stop_holding();
  for (Destination& each : destinations_) {
    each.has_own_frames =
        !each.held.empty() && each.box != nullptr && each.box->try_put(as_bytes(each.held));
    if (each.has_own_frames) each.held.clear();
  }
  for (Destination& each : destinations_) {
    if (const std::optional<Rank> addressee = choose_addressee(each.node, as_bytes(each.held)))
      channels_.send_bundle(*addressee, as_bytes(each.held));
    each.held.clear();
    if (each.has_own_frames) send_box(each);
  }
  helps_left_ = helping_polls;
}

bool Bundles::send_box(Destination& destination) {
  std::optional<Rank> addressee;
  destination.box->offer([&](ByteView bundle) {
    taken_.assign(as_text(bundle));
    addressee = choose_addressee(destination.node, as_bytes(taken_));
    if (!addressee) destination.declined_version = destination.box->version();
    return addressee.has_value();
  });
  if (addressee) channels_.send_bundle(*addressee, as_bytes(taken_));
  return addressee.has_value();
}

// An addressee waits for the bundle, and so passes it on at once. The bundles of different nodes go
// to different ones.
std::optional<Rank> Bundles::choose_addressee(NodeId node, ByteView bundle) const {
  const auto merit = [this](Rank rank) {
    const std::uint64_t bits = (std::uint64_t{rank} << 32 | node_) * 0x9e37'79b9'7f4a'7c15;
    return (bits ^ bits >> 32) * 0x9e37'79b9'7f4a'7c15;
  };
  std::optional<Rank> chosen;
  for_each_detour(bundle, [&](const Address& address, ByteView) {
    const bool is_linked = address.to < peers_.size() && peers_[address.to].has_link &&
                           peers_[address.to].node == node;
    if (is_linked && (!chosen || merit(address.to) > merit(*chosen))) chosen = address.to;
  });
  return chosen;
}

bool Bundles::send_a_mates_frames() {
  --helps_left_;
  return std::ranges::any_of(destinations_, [this](Destination& each) {
    const std::uint64_t version = each.box != nullptr ? each.box->version() : 0;
    return version != 0 && version != each.declined_version && send_box(each);
  });
}

// The mates' frames go first, since those ranks could work on them meanwhile.
bool Bundles::pass_on_arrived() {
  for_each_detour(as_bytes(arrived_), [this](const Address& address, ByteView bytes) {
    if (address.to != self_ && address.to < peers_.size()) channels_.send_bundle(address.to, bytes);
  });
  for_each_detour(as_bytes(arrived_), [this](const Address& address, ByteView bytes) {
    if (address.to == self_) channels_.arrived_by_detour(address, bytes.subspan(sizeof address));
  });
  arrived_.clear();
  return true;
}

}  // namespace ferry::rank
