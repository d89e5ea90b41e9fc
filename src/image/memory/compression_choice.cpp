#include "image/memory/compression_choice.h"

#include <fcntl.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <utility>

#include "base/timeouts/image.h"
#include "image/proc.h"

namespace ferry::image {
namespace {

constexpr std::uint32_t backoff_max = 32;

Duration wait_for_cpu(const Fd& statistics) {
  std::array<char, 96> text{};
  if (pread(statistics.get(), text.data(), text.size() - 1, 0) <= 0) return {};
  const auto words = words_of(text.data());
  return words.size() > 1 ? Duration(leading_number(words[1])) : Duration();
}

Duration wait_for_receiver(int socket) {
  tcp_info state{};
  socklen_t size = sizeof state;
  (void)getsockopt(socket, IPPROTO_TCP, TCP_INFO, &state, &size);
  return std::chrono::microseconds(state.tcpi_rwnd_limited);
}

}  // namespace

Waits WaitMeter::take(Duration in_writes, int socket) {
  if (!last_) statistics_ = Fd(open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC));
  const Waits total{{}, wait_for_cpu(statistics_), wait_for_receiver(socket)};
  const std::optional<Waits> last = std::exchange(last_, total);
  if (!last) return {};
  return {in_writes, total.for_cpu - last->for_cpu, total.for_receiver - last->for_receiver};
}

void CompressionChoice::note_write(std::size_t bytes, const Waits& waits) {
  const Duration unavoidable = timeouts::compression_wait_per_mebibyte *
                               static_cast<std::int64_t>(bytes) / std::int64_t{mebibyte};
  credit_ += waits.in_writes - waits.for_cpu - waits.for_receiver - unavoidable;
  credit_ =
      std::clamp(credit_, -timeouts::compression_credit_max, timeouts::compression_credit_max);
}

std::optional<Compressor::Effort> CompressionChoice::next_effort() {
  if (credit_ < timeouts::compression_credit_min) return std::nullopt;
  if (batches_to_skip_ > 0) {
    --batches_to_skip_;
    return std::nullopt;
  }
  const bool has_time = credit_ == timeouts::compression_credit_max && backoff_ == 0;
  return has_time ? Compressor::Effort::thorough : Compressor::Effort::quick;
}

// Waiting time counts fourfold, because compression that pays leaves little waiting. Thorough
// compression gains only a few percent, so it pays in full.
bool CompressionChoice::note_compression(Compressor::Effort effort, std::size_t bytes,
                                         std::size_t compressed_bytes, Duration cpu_time) {
  credit_ -= cpu_time / (effort == Compressor::Effort::thorough ? 1 : 4);
  const bool has_shrunk = compressed_bytes < bytes - bytes / 16;
  backoff_ = has_shrunk ? 0 : std::min(2 * backoff_ + 1, backoff_max);
  batches_to_skip_ = backoff_ / 2;
  return has_shrunk;
}

}  // namespace ferry::image
