#include "agent/moves/meter.h"

#include <algorithm>
#include <thread>

#include "base/log.h"
#include "base/timeouts/chase.h"
#include "base/timeouts/moves.h"
#include "base/timeouts/slices.h"

namespace ferry::agent {
namespace {

constexpr std::size_t turn_bytes_max = mebibyte;
constexpr std::uint64_t turns_per_second = 200;

// A message of the job may have to wait behind one burst.
constexpr std::uint64_t bursts_per_second = 5000;
constexpr std::size_t burst_bytes_min = 16 * kibibyte;
constexpr std::size_t burst_bytes_max = 128 * kibibyte;

// A write is cut into equal slices, since a short last one would cost a wake-up like the others.
std::size_t slice_of(std::size_t wanted, std::uint64_t bytes_per_second_of_cpu) {
  // Not a timeout: the unit of the rate.
  constexpr std::size_t slices_per_second = 1s / timeouts::slice_period;
  const std::size_t slice = std::max(bytes_per_second_of_cpu / slices_per_second, burst_bytes_min);
  return wanted / std::max<std::size_t>((wanted + slice / 2) / slice, 1);
}

class MeteredStream : public Stream {
 public:
  MeteredStream(std::unique_ptr<Stream> stream, std::shared_ptr<Meter> meter,
                std::shared_ptr<Throttle> throttle, std::size_t cpu_place)
      : stream_(std::move(stream)),
        meter_(std::move(meter)),
        throttle_(std::move(throttle)),
        cpu_place_(cpu_place) {}

  Result<> write(ByteView bytes) override {
    if (bytes.empty()) return watch(stream_->write(bytes));  // sends a prefix
    while (!bytes.empty()) {
      const Instant now = Clock::now();
      const bool yielding = meter_->yielding;
      const Throttle::Turn turn = yielding ? throttle_->take_yielding(bytes.size(), now, *meter_)
                                           : throttle_->take(bytes.size(), now);
      std::this_thread::sleep_until(turn.begins);
      const ByteView part = bytes.first(turn.bytes);
      FERRY_TRY(watch(yielding ? throttle_->write_yielding(*stream_, part, *meter_)
                               : stream_->write(part)));
      meter_->bytes += turn.bytes;
      if (turn.begins <= now) meter_->unthrottled_bytes += turn.bytes;
      bytes = bytes.subspan(turn.bytes);
    }
    return {};
  }

  // A prefix is too short to wait for a turn. The next write makes up for it.
  Result<> write_prefix(ByteView bytes) override {
    if (bytes.size() > burst_bytes_min) return write(bytes);
    throttle_->charge(bytes.size());
    meter_->bytes += bytes.size();
    return watch(stream_->write_prefix(bytes));
  }

  Result<> read(MutableByteView bytes) override {
    FERRY_TRY(watch(stream_->read(bytes)));
    meter_->bytes += bytes.size();
    return {};
  }

  void cancel() override {
    meter_->note_break(Meter::Break::cancelled_by_copy);
    stream_->cancel();
  }

  bool is_losing() const override { return stream_->is_losing(); }
  int socket() const override { return stream_->socket(); }

  std::optional<std::size_t> cpu_place() const override {
    return meter_->shares_cpus ? std::optional(cpu_place_) : std::nullopt;
  }

 private:
  Result<> watch(Result<> outcome) {
    if (!outcome) meter_->note_break(Meter::Break::stream_error);
    return outcome;
  }

  std::unique_ptr<Stream> stream_;
  std::shared_ptr<Meter> meter_;
  std::shared_ptr<Throttle> throttle_;
  std::size_t cpu_place_;
};

}  // namespace

void Throttle::set_rate(std::uint64_t bytes_per_second) {
  if (bytes_per_second_.exchange(bytes_per_second) == bytes_per_second) return;
  if (bytes_per_second == 0) return log_info("bandwidth: no cap");
  log_info("bandwidth: capped at {:g} MB/s for this node",
           static_cast<double>(bytes_per_second) / 1e6);
}

Throttle::Turn Throttle::take(std::size_t wanted, Instant now) {
  const std::lock_guard lock(mutex_);
  return take_at(bytes_per_second_, std::min(wanted, turn_bytes_max), now);
}

Throttle::Turn Throttle::take_yielding(std::size_t wanted, Instant now, const Meter& meter) {
  const std::lock_guard lock(mutex_);
  const std::uint64_t cap = bytes_per_second_;
  const std::uint64_t planned = meter.planned_bytes_per_second;
  const std::uint64_t paced = meter.chases  ? chase_pacer_.bytes_per_second()
                              : planned > 0 ? planned
                                            : pacer_.bytes_per_second(now);
  const std::uint64_t rate = cap == 0 || paced == 0 ? cap + paced : std::min(cap, paced);
  const std::size_t burst = std::clamp(rate / bursts_per_second, burst_bytes_min, burst_bytes_max);
  if (meter.chases && (!meter.shares_cpus || rate == 0)) {
    free_at_ = std::max(free_at_, now - timeouts::chase_oversleep);
    return take_at(rate, std::min(wanted, 2 * (rate == 0 ? burst_bytes_max : burst)), now);
  }
  if (!meter.shares_cpus) return take_at(rate, std::min(wanted, burst), now);
  // Catching up would fill the link's queue, and one CPU would then have to empty that alone.
  free_at_ = std::max(free_at_, now);
  return take_at(rate, rate == 0 ? wanted : slice_of(wanted, rate / meter.cpu_count), now);
}

Result<> Throttle::write_yielding(Stream& stream, ByteView bytes, const Meter& meter) {
  const bool was_queued = meter.chases && await_empty_queue(stream.socket());
  std::unique_lock lock(mutex_);
  if (meter.chases) {
    chase_pacer_.note_write(bytes.size(), was_queued, Clock::now());
    lock.unlock();
    return stream.write(bytes);
  }
  pacer_.begin_write(Clock::now());
  lock.unlock();
  Result<> written = stream.write(bytes);
  lock.lock();
  pacer_.end_write(bytes.size(), Clock::now());
  return written;
}

Throttle::Turn Throttle::take_at(std::uint64_t rate, std::size_t bytes, Instant now) {
  const std::uint64_t charged = charged_bytes_.exchange(0);
  if (rate == 0) return {bytes, now};
  bytes = std::min(bytes, std::max<std::size_t>(rate / turns_per_second, 1));
  const Instant begins = std::max(free_at_, now - timeouts::throttle_oversleep);
  free_at_ =
      begins + from_seconds(static_cast<double>(bytes + charged) / static_cast<double>(rate));
  return {bytes, begins};
}

std::unique_ptr<Stream> metered(std::unique_ptr<Stream> stream, std::shared_ptr<Meter> meter,
                                std::shared_ptr<Throttle> throttle, std::size_t cpu_place) {
  return std::make_unique<MeteredStream>(std::move(stream), std::move(meter), std::move(throttle),
                                         cpu_place);
}

}  // namespace ferry::agent
