#include "agent/moves/source/link_watch.h"

#include "base/timeouts/moves.h"
#include "base/timeouts/network.h"

namespace ferry::agent {

using move::RetryPolicy;

LinkWatch::LinkWatch(const TransferContext& transfer, LeavingRanks& ranks, StreamPool& pool,
                     net::Paths paths)
    : transfer_(transfer),
      ranks_(ranks),
      pool_(pool),
      paths_(std::move(paths)),
      mtu_state_(transfer.node.link_broker.begin_copy(transfer.destination())),
      timer_(transfer.node.context.loop) {
  timer_.every(timeouts::copy_sample_interval, [this] { sample(); });
}

void LinkWatch::add(const std::string& ip, int socket) {
  if (!ip.empty()) other_paths_[ip].add(socket);
}

// It goes on after the last byte is written, because that byte may still be lost.
void LinkWatch::sample() {
  if (transfer_.machine.move().waits_out_outage()) {
    mtu_state_.losing_for = {};
    mtu_state_.starved_for += timeouts::copy_sample_interval;
    return;
  }
  const bool is_copying = transfer_.machine.move().phase() < protocol::MovePhase::commit;
  if (const auto failure = is_copying ? find_failed_path() : std::nullopt)
    return transfer_.abort(*failure);
  std::uint64_t bytes = 0;
  std::uint64_t unthrottled = 0;
  for (auto& [rank, leaving] : ranks_) {
    bytes += leaving.work().meter->bytes;
    unthrottled += leaving.work().meter->unthrottled_bytes.exchange(0);
  }
  if (abort_on_blackhole(mtu_state_.sample(is_copying && pool_.is_losing(), bytes))) return;
  // A copy that fills the link can delay its own heartbeat, so progress counts as a heartbeat.
  if (unthrottled >= mebibyte)
    transfer_.feed([](Source& source, Instant now) { source.on_heartbeat(now); });
}

std::optional<move::Failure> LinkWatch::find_failed_path() {
  for (const net::Path& path : paths_) {
    const bool works =
        transfer_.node.link_broker.paths().still_works(transfer_.destination(), path);
    const bool has_stalled =
        works && !path.ip.empty() &&
        other_paths_[path.ip].sample(timeouts::copy_sample_interval) >= timeouts::copy_path_stall;
    if (works && !has_stalled) continue;
    return move::Failure{fmt::format("the network of {} has failed", path.interface),
                         RetryPolicy::try_later, has_stalled};
  }
  return std::nullopt;
}

bool LinkWatch::abort_on_blackhole(MtuDetector::CopySample sample) {
  if (!transfer_.machine.move().outcome().reason.empty()) return false;
  if (!transfer_.node.link_broker.on_copy_sample(mtu_state_, sample)) return false;
  transfer_.abort(
      {"the copy timed out while small packets passed; check the MTU", RetryPolicy::try_later});
  return true;
}

}  // namespace ferry::agent
