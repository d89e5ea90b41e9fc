#include "agent/health/link_probe.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <thread>

#include "base/timeouts/health.h"

namespace ferry::agent {
namespace {

namespace health = protocol::health;
using health::LinkQuality;
using std::chrono::microseconds;

// The first byte of a block says whether more follow. The reader answers the last block.
struct Burst {
  std::size_t block_bytes = 0;
  int blocks_max = 0;
  Duration gap{};
  Duration length_max{};
};

// These packets fill no queue, so a sound path loses none of them.
constexpr Burst paced{64, 1000, timeouts::link_probe_gap, timeouts::link_probe_paced_max};
constexpr Burst bulk{64 * kibibyte, 128, {}, timeouts::link_probe_bulk_max};

constexpr std::byte more{1};

Result<tcp_info> read_tcp_info(const Stream& stream) {
  tcp_info info{};
  socklen_t size = sizeof info;
  if (getsockopt(stream.socket(), IPPROTO_TCP, TCP_INFO, &info, &size) != 0)
    return fail_errno("cannot read a connection's counters");
  return info;
}

Result<tcp_info> send(Stream& stream, const Burst& burst) {
  Bytes block(burst.block_bytes, more);
  const Instant end = Clock::now() + burst.length_max;
  for (int sent = 1; sent < burst.blocks_max && Clock::now() < end; ++sent) {
    FERRY_TRY(stream.write(block));
    std::this_thread::sleep_for(burst.gap);
  }
  block.front() = {};
  FERRY_TRY(stream.write(block));
  FERRY_TRY(stream.read(std::span(block).first(1)));
  return read_tcp_info(stream);
}

Result<> receive(Stream& stream, const Burst& burst) {
  Bytes block(burst.block_bytes, more);
  while (block.front() == more) FERRY_TRY(stream.read(block));
  return stream.write(std::span(block).first(1));
}

// A packet that arrived twice was sent again only because its acknowledgement was late.
double loss_of(const tcp_info& info) {
  const double lost = static_cast<double>(info.tcpi_total_retrans) - info.tcpi_dsack_dups;
  return lost < health::lost_packets_min ? 0 : lost / info.tcpi_data_segs_out;
}

// Counts only the time in which data was under way and the reader had room for more.
double rate_between(const tcp_info& before, const tcp_info& after) {
  const auto sending = [](const tcp_info& info) {
    return microseconds(info.tcpi_busy_time) - microseconds(info.tcpi_rwnd_limited);
  };
  return static_cast<double>(after.tcpi_bytes_acked - before.tcpi_bytes_acked) /
         to_seconds(std::max<Duration>(sending(after) - sending(before), timeouts::tcp_clock_step));
}

// A narrow link that the ranks fill drops a few packets too, from a queue that delays the others.
bool is_congested(const tcp_info& info) {
  constexpr double congestion_loss_max = 0.015;
  return loss_of(info) < congestion_loss_max &&
         microseconds(info.tcpi_rtt) > microseconds(info.tcpi_min_rtt) + timeouts::link_delay_min;
}

Result<LinkQuality> measure_outward(Stream& stream) {
  const tcp_info before = FERRY_TRY(send(stream, paced));
  LinkQuality quality{loss_of(before), microseconds(before.tcpi_min_rtt)};
  // On a path that loses packets, the bulk could take longer than the probe may.
  const bool is_lossy = quality.loss >= health::link_loss_min && !is_congested(before);
  const tcp_info after = FERRY_TRY(send(stream, is_lossy ? Burst{bulk.block_bytes, 1} : bulk));
  if (!is_lossy) quality.bytes_per_second = rate_between(before, after);
  return quality;
}

Result<> let_measure(Stream& stream) {
  FERRY_TRY(receive(stream, paced));
  return receive(stream, bulk);
}

}  // namespace

Result<LinkQuality> lead_link_probe(Stream& stream) {
  const LinkQuality outward = FERRY_TRY(measure_outward(stream));
  FERRY_TRY(let_measure(stream));
  LinkQuality inward;
  FERRY_TRY(stream.read(std::as_writable_bytes(std::span(&inward, 1))));
  return worse_of(outward, inward);
}

Result<> follow_link_probe(Stream& stream) {
  FERRY_TRY(let_measure(stream));
  const LinkQuality outward = FERRY_TRY(measure_outward(stream));
  return stream.write(std::as_bytes(std::span(&outward, 1)));
}

}  // namespace ferry::agent
