#include "agent/moves/path_probes.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include "base/log.h"
#include "base/timeouts/moves.h"
#include "net/bulk_stream.h"

namespace ferry::agent {
namespace {

constexpr std::size_t filler_bytes = 256 * kibibyte;
constexpr std::size_t sessions_max = 64;
constexpr double network_bound_share = 0.75;

// The warm-up ends early once this part of a probe's bytes has arrived.
constexpr std::uint64_t warm_up_parts = 4;

// Bytes arrive in bursts of up to 64 KiB. If fewer than this have, the probe measures twice as
// long.
constexpr std::uint64_t measured_bytes_min = 512 * kibibyte;

}  // namespace

PathProbe::PathProbe(const Context& context, PathFinder& paths, std::shared_ptr<Throttle> throttle,
                     NodeId node, std::uint64_t bytes_max, Done done)
    : throttle_(std::move(throttle)),
      bytes_max_(bytes_max),
      done_([name = context.spec.nodes[node].name, done = std::move(done)](Found rate) {
        rate ? log_info("the path to {} carries {:.1f} MB/s", name, rate->bytes_per_second / 1e6)
             : log_info("the path to {} could not be measured", name);
        done(rate);
      }),
      timer_(context.loop),
      worker_(context.loop) {
  timer_.after(timeouts::path_probe_dial, [this] { finish({}); });
  path_search_ = paths.find(node, [this, &context, node](const net::Paths& found) {
    dial_ = net::open_stream(
        context.loop, {context.spec.nodes[node].address, found.front().ip}, context.credentials,
        context.self, path_probe_ticket, timeouts::path_probe_dial,
        [this](auto stream) { stream ? send(std::move(*stream)) : finish({}); });
  });
}

PathProbe::~PathProbe() {
  if (stream_) stream_->cancel();
}

void PathProbe::send(std::unique_ptr<Stream> stream) {
  socket_ = stream->socket();
  stream_ = metered(std::move(stream), std::make_shared<Meter>(), throttle_);
  first_ = take_sample();
  timer_.every(timeouts::path_probe_sample_interval, [this] { check(); });
  worker_.run(
      [stream = stream_, bytes_max = bytes_max_]() -> Result<> {
        const Bytes filler(filler_bytes);
        for (std::uint64_t sent = 0; sent < bytes_max; sent += filler.size())
          FERRY_TRY(stream->write(filler));
        return {};
      },
      [this](const Result<>& sent) {
        if (!sent) finish({});
      });
}

// What has arrived behind a lost packet counts too, or one loss would look like a stall.
PathProbe::Sample PathProbe::take_sample() const {
  tcp_info info{};
  socklen_t size = sizeof info;
  (void)getsockopt(socket_, IPPROTO_TCP, TCP_INFO, &info, &size);
  return {Clock::now(), info.tcpi_bytes_acked + std::uint64_t{info.tcpi_sacked} * info.tcpi_snd_mss,
          std::chrono::microseconds(info.tcpi_busy_time - info.tcpi_rwnd_limited)};
}

void PathProbe::check() {
  const Sample last = take_sample();
  const auto bytes_since = [&](const Sample& from) {
    return last.arrived_bytes - std::min(last.arrived_bytes, from.arrived_bytes);
  };
  const bool is_sent = bytes_since(first_) >= bytes_max_;
  const int lengths = warm_ && bytes_since(*warm_) < measured_bytes_min ? 2 : 1;
  if (is_sent || (warm_ && last.at >= warm_->at + lengths * timeouts::path_probe_length)) {
    const Sample from = warm_.value_or(first_);
    const double seconds = to_seconds(last.at - from.at);
    return finish(
        {{static_cast<double>(bytes_since(from)) / seconds,
          to_seconds(last.network_time - from.network_time) > network_bound_share * seconds}});
  }
  const bool is_warm = last.at >= first_.at + timeouts::path_probe_warm_up ||
                       bytes_since(first_) >= bytes_max_ / warm_up_parts;
  if (!warm_ && is_warm) warm_ = last;
}

void PathProbe::finish(Found rate) {
  timer_.cancel();
  path_search_.reset();
  dial_.reset();
  if (stream_) std::exchange(stream_, nullptr)->cancel();
  if (done_) std::exchange(done_, nullptr)(rate);
}

// The sender ends a probe by breaking its stream.
void PathProbeSink::take(std::unique_ptr<Stream> stream) {
  if (sessions_.size() == sessions_max) return;
  const auto session = sessions_.emplace(sessions_.end(), loop_, std::move(stream));
  session->limit.after(timeouts::path_probe_abandoned, [session] { session->stream->cancel(); });
  session->worker.run(
      [stream = session->stream]() -> Result<> {
        for (Bytes filler(filler_bytes);;) FERRY_TRY(stream->read(filler));
      },
      [this, session](const Result<>&) { sessions_.erase(session); });
}

double interface_bytes_per_second() {
  std::uint32_t megabits = 0;
  for (const net::Interface& interface : net::list_interfaces()) {
    if (interface.megabits_per_second == 0) return 0;
    megabits = std::max(megabits, interface.megabits_per_second);
  }
  return megabits * 1e6 / 8;
}

}  // namespace ferry::agent
