#include "agent/moves/drain_gauge.h"

#include "agent/moves/source/outgoing_transfer.h"
#include "base/timeouts/commands.h"

namespace ferry::agent {

protocol::DrainProgress DrainGauge::read(const MoveContext& move_context, Instant now) {
  if (move_context.leaving.empty()) {
    *this = {};
    return {};
  }
  const bool is_first = moves_.empty();
  if (!is_first && now < read_at_ + timeouts::drain_gauge_interval) return reading_;
  std::erase_if(moves_, [&](const auto& move) { return move_context.hosts(move.first); });
  for (const auto& [rank, transfer] : move_context.leaving) {
    if (const auto* leaving = transfer->find(rank)) moves_[rank] = leaving->progress();
  }
  protocol::DrainProgress next;
  for (const auto& [rank, move] : moves_) {
    next.sent_bytes += move.bytes_sent;
    next.total_bytes += std::max(move.bytes_sent, move.memory_bytes);
  }
  if (!is_first && next.sent_bytes >= reading_.sent_bytes) {
    // The average with the last rate evens out a link that sends in bursts.
    const auto rate = static_cast<std::uint64_t>(
        static_cast<double>(next.sent_bytes - reading_.sent_bytes) / to_seconds(now - read_at_));
    const std::uint64_t last = reading_.bytes_per_second;
    next.bytes_per_second = last == 0 ? rate : (rate + last) / 2;
  }
  read_at_ = now;
  return reading_ = next;
}

}  // namespace ferry::agent
