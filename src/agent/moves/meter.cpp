#include "agent/moves/meter.h"

#include <algorithm>
#include <thread>

namespace ferry::agent {
namespace {

constexpr std::size_t turn_bytes_max = mebibyte;
constexpr std::uint64_t turns_per_second = 200;
constexpr Duration oversleep_allowance = 2ms;

class MeteredStream : public Stream {
 public:
  MeteredStream(std::unique_ptr<Stream> stream, std::shared_ptr<Meter> meter,
                std::shared_ptr<Throttle> throttle)
      : stream_(std::move(stream)), meter_(std::move(meter)), throttle_(std::move(throttle)) {}

  Result<> write(ByteView bytes) override {
    while (!bytes.empty()) {
      const Instant now = Clock::now();
      const Throttle::Turn turn = throttle_->take(bytes.size(), now);
      std::this_thread::sleep_until(turn.begins);
      FERRY_TRY(stream_->write(bytes.first(turn.bytes)));
      meter_->bytes += turn.bytes;
      if (turn.begins <= now) meter_->unthrottled_bytes += turn.bytes;
      bytes = bytes.subspan(turn.bytes);
    }
    return {};
  }

  Result<> read(MutableByteView bytes) override {
    FERRY_TRY(stream_->read(bytes));
    meter_->bytes += bytes.size();
    return {};
  }

  void cancel() override { stream_->cancel(); }

 private:
  std::unique_ptr<Stream> stream_;
  std::shared_ptr<Meter> meter_;
  std::shared_ptr<Throttle> throttle_;
};

}  // namespace

Throttle::Turn Throttle::take(std::size_t wanted, Instant now) {
  const std::uint64_t rate = bytes_per_second_;
  if (rate == 0) return {std::min(wanted, turn_bytes_max), now};
  const std::size_t bytes =
      std::min(wanted, std::clamp<std::size_t>(rate / turns_per_second, 1, turn_bytes_max));
  const std::lock_guard lock(mutex_);
  const Instant begins = std::max(free_at_, now - oversleep_allowance);
  free_at_ = begins + from_seconds(static_cast<double>(bytes) / static_cast<double>(rate));
  return {bytes, begins};
}

std::unique_ptr<Stream> metered(std::unique_ptr<Stream> stream, std::shared_ptr<Meter> meter,
                                std::shared_ptr<Throttle> throttle) {
  return std::make_unique<MeteredStream>(std::move(stream), std::move(meter), std::move(throttle));
}

}  // namespace ferry::agent
