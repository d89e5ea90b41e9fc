#include "net/path_stall.h"

#include <linux/tcp.h>
#include <netinet/in.h>

#include <algorithm>
#include <utility>

namespace ferry::net {
namespace {

constexpr double bytes_per_second_min = 300e3;  // far below any network that is worth a choice

}  // namespace

Duration PathStall::sample(Duration interval) {
  bool is_losing = false;
  std::uint64_t bytes = 0;
  for (const int socket : sockets_) {
    tcp_info state{};
    socklen_t size = sizeof state;
    (void)getsockopt(socket, IPPROTO_TCP, TCP_INFO, &state, &size);
    is_losing |= state.tcpi_unacked > 0 && state.tcpi_ca_state >= TCP_CA_Recovery;
    bytes += state.tcpi_bytes_acked;
  }
  const auto delivered = static_cast<double>(bytes - std::exchange(acknowledged_bytes_, bytes));
  const bool stalls = is_losing && delivered < bytes_per_second_min * to_seconds(interval);
  return stalled_for_ = std::max(stalled_for_ + (stalls ? interval : -interval), Duration{});
}

}  // namespace ferry::net
