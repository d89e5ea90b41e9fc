#include "protocol/directory/mtu_blackhole_detector.h"

#include <fmt/core.h>

#include <utility>

#include "base/timeouts/moves.h"
#include "base/timeouts/network.h"

namespace ferry::protocol::directory {
namespace {

constexpr std::uint32_t silent_links_max = 3;

// A longer wait for a starved stream would cost more than most copies do.
constexpr int starved_waits_max = 7;

}  // namespace

bool MtuBlackholeDetector::on_welcome(const Call& call, std::uint64_t received, Instant now,
                                      bool has_fallback) {
  const Location there = call.callee.location;
  if (there.node == self_) return false;
  forget_old_links(now);
  const Stall fresh{there, received, now, 0, has_fallback};
  Stall& stall = stalls_.try_emplace({call.caller.rank, call.callee.rank}, fresh).first->second;
  const Duration life = now - std::exchange(stall.last_welcome, now);
  if (stall.callee != there || stall.received != received || stall.has_fallback != has_fallback ||
      life > timeouts::stalled_link_life_max) {
    stall = fresh;
  } else if (life >= timeouts::stalled_link_life_min) {
    ++stall.silent_links;
  }
  if (stall.silent_links < silent_links_max) return stall.silent_links > 0;
  if (has_fallback) {
    stall = fresh;
    actions_.emplace_back(LeavePath{there.node});
  } else {
    clamp_mss(there.node, fmt::format("nothing gets from rank {} to rank {}", call.caller.rank,
                                      call.callee.rank));
  }
  return true;
}

MtuBlackholeDetector::CopySample MtuBlackholeDetector::Copy::sample(bool any_stream_is_losing,
                                                                    std::uint64_t bytes) {
  const bool stands_still = std::exchange(sent_bytes, bytes) == bytes;
  if (any_stream_is_losing && stands_still) return CopySample::losing;
  starved_for = any_stream_is_losing ? starved_for + timeouts::copy_sample_interval : 0s;
  return CopySample::delivering;
}

// The small packets of the heartbeat are known to get through: otherwise the move would have ended.
// TCP doubles its pauses, so a stream that has starved may send nothing for as long again.
bool MtuBlackholeDetector::on_copy_sample(Copy& copy, CopySample sample) {
  copy.losing_for =
      sample == CopySample::delivering ? 0s : copy.losing_for + timeouts::copy_sample_interval;
  const bool is_lost =
      sample == CopySample::timed_out ||
      copy.losing_for >=
          timeouts::copy_loss + std::min(copy.starved_for, starved_waits_max * timeouts::copy_loss);
  if (!is_lost || copy.mss_clamped) return false;
  clamp_mss(copy.destination, "the copy of a rank does not get there");
  return true;
}

// Without this, every pair of ranks that has ever had a link would keep an entry.
void MtuBlackholeDetector::forget_old_links(Instant now) {
  if (now < next_sweep_) return;
  next_sweep_ = now + timeouts::stalled_link_life_max;
  std::erase_if(stalls_, [now](const auto& entry) {
    return now - entry.second.last_welcome > timeouts::stalled_link_life_max;
  });
}

void MtuBlackholeDetector::clamp_mss(NodeId node, std::string_view symptom) {
  if (!mss_clamped_.insert(node).second) return;
  actions_.emplace_back(UseSmallPackets{node});
  actions_.emplace_back(history::Note{
      history::Note::Kind::stalled,
      fmt::format("{}, but {}; check the MTU between the two, while ferry tries small packets for "
                  "the rest of the job",
                  spec_.nodes[node].name, symptom),
      true});
}

void MtuBlackholeDetector::forget(Rank caller) {
  stalls_.erase(stalls_.lower_bound({caller, 0}), stalls_.lower_bound({caller + 1, 0}));
}

}  // namespace ferry::protocol::directory
