#include "agent/moves/chase_pacer.h"

#include <linux/sock_diag.h>
#include <sys/socket.h>

#include <array>
#include <thread>
#include <utility>

#include "base/bytes.h"
#include "base/timeouts/chase.h"

namespace ferry::agent {
namespace {

constexpr double chase_share_of_link = 0.93;
constexpr double growth_in_a_window = 1.03;
constexpr std::uint32_t window_writes_min = 16;

// The link is full if one write in so many finds its stream's previous one in the queue.
constexpr std::uint32_t writes_per_queued_write = 4;

// A card may hold the last packets for a moment after it has sent them.
constexpr std::uint32_t queued_bytes_max = 96 * kibibyte;

bool has_queued_packets(int socket) {
  std::array<std::uint32_t, SK_MEMINFO_VARS> memory{};
  socklen_t size = sizeof memory;
  (void)getsockopt(socket, SOL_SOCKET, SO_MEMINFO, memory.data(), &size);
  return memory[SK_MEMINFO_WMEM_ALLOC] > queued_bytes_max;
}

}  // namespace

void ChasePacer::note_write(std::uint64_t bytes, bool was_queued, Instant now) {
  // A pause of the senders says nothing about the link.
  const Duration turn = from_seconds(rate_ > 0 ? static_cast<double>(bytes) / rate_ : 0);
  const Duration wait = was_queued ? timeouts::chase_queue_wait_max : 2 * turn;
  if (now - std::exchange(written_at_, now) > wait + timeouts::chase_pause_min) {
    window_ = {now};
    return;
  }
  window_.bytes += bytes;
  window_.queued_writes += was_queued ? 1 : 0;
  if (++window_.writes < window_writes_min || now - window_.began < timeouts::chase_pace_window)
    return;
  const Window last = std::exchange(window_, {now});
  const double reached = static_cast<double>(last.bytes) / to_seconds(now - last.began);
  if (last.queued_writes * writes_per_queued_write > last.writes) {
    rate_ = chase_share_of_link * reached;
    held_until_ = now + timeouts::chase_pace_hold;
  } else if (now >= held_until_ && reached > chase_share_of_link * rate_) {
    rate_ *= growth_in_a_window;
  }
}

bool await_empty_queue(int socket) {
  if (!has_queued_packets(socket)) return false;
  const Instant until = Clock::now() + timeouts::chase_queue_wait_max;
  do std::this_thread::sleep_for(timeouts::chase_queue_poll_interval);
  while (has_queued_packets(socket) && Clock::now() < until);
  return true;
}

}  // namespace ferry::agent
