// Measures a link with a round of the pre-copy that carries no pages.
#include "base/kernel_time.h"
#include "base/timeouts/moves.h"
#include "image/memory/page_stream.h"
#include "image/replay/messages.h"
#include "image/wire.h"

namespace ferry::image {
namespace {

Result<LinkRate> time_round(Streams streams, std::uint64_t bytes_max, Duration time_max) {
  constexpr std::size_t block_bytes = block_bytes_max / 2;
  const Instant began = Clock::now();
  const Duration ran = read_clock(CLOCK_PROCESS_CPUTIME_ID);
  std::atomic<std::uint64_t> bytes = 0;
  const auto send = [&](PageSender& sender, std::size_t block) -> Result<> {
    if (block > 0 && Clock::now() > began + time_max) return {};
    bytes += block_bytes;
    return sender.send_filler(block_bytes);
  };
  FERRY_TRY(send_memory_stage(*streams.front(), PrecopyRound{}));
  FERRY_TRY(
      send_batches(streams, PageSender::Compression::never, 1 + bytes_max / block_bytes, send));
  FERRY_TRY(receive_message<bool>(*streams.front()));
  const auto sent = static_cast<double>(bytes);
  return LinkRate{sent / to_seconds(Clock::now() - began),
                  to_seconds(read_clock(CLOCK_PROCESS_CPUTIME_ID) - ran) / sent};
}

}  // namespace

// The first round only opens TCP's windows and allocates the buffers.
Result<LinkRate> measure_link(Streams streams, std::uint64_t bytes_max, Duration time_max) {
  FERRY_TRY(time_round(streams, bytes_max / 4, timeouts::link_probe));
  return time_round(streams, bytes_max, time_max);
}

}  // namespace ferry::image
