#include "net/bulk_stream.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <atomic>
#include <utility>

#include "base/timeouts/moves.h"
#include "net/handshake.h"
#include "net/records.h"

namespace ferry::net {
namespace {

// Enough to keep the link busy. With a larger buffer, a writer would learn the link's speed too
// late.
constexpr int unsent_bytes_max = 512 * kibibyte;

// The headers of older systems lack these. Linux has them since 6.15, and ignores them before.
constexpr int tcp_rto_max_ms = 44;
constexpr int tcp_rto_min_us = 45;

// Retransmissions of one packet, with growing waits. They take 3 to 6 s on a local network.
constexpr int retransmits_max = 5;

constexpr std::size_t bytes_between_loss_checks = mebibyte;

void tune(int socket, int option, int value) {
  (void)setsockopt(socket, IPPROTO_TCP, option, &value, sizeof value);
}

tcp_info state_of(int socket) {
  tcp_info state{};
  socklen_t size = sizeof state;
  (void)getsockopt(socket, IPPROTO_TCP, TCP_INFO, &state, &size);
  return state;
}

// Reno is slow on a link that loses one packet in a hundred, and the host's own choice may not be.
// A packet that was only overtaken is sent again too, and the receiver reports that.
void adapt_if_lossy(int socket) {
  const tcp_info state = state_of(socket);
  if (state.tcpi_total_retrans <= state.tcpi_dsack_dups + state.tcpi_data_segs_out / 100) return;
  tune(socket, tcp_rto_min_us, timeouts::lossy_stream_resend_min / 1us);
  if (const auto line = read_file("/proc/sys/net/ipv4/tcp_congestion_control"))
    (void)setsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, line->data(), line->size() - 1);
}

// TLS authenticates the two ends and supplies the keys. It carries nothing after that.
class RecordStream final : public Stream {
 public:
  explicit RecordStream(TlsSocket socket)
      : socket_(std::move(socket)),
        writer_(socket_.fd(), socket_.export_key(TlsSocket::Sender::this_end)),
        reader_(socket_.fd(), socket_.export_key(TlsSocket::Sender::other_end)) {
    fail_when_silent(socket_.fd(), timeouts::state_stream_silence);
    tune(socket_.fd(), TCP_NOTSENT_LOWAT, unsent_bytes_max);
    tune(socket_.fd(), tcp_rto_max_ms, timeouts::state_stream_resend_max / 1ms);
    // A heartbeat then outlasts several lost packets in a row, on any kernel.
    tune(socket_.fd(), TCP_THIN_LINEAR_TIMEOUTS, 1);
  }

  Result<> write(ByteView bytes) override {
    reader_.expect_answer();
    unchecked_bytes_ += bytes.size();
    if (unchecked_bytes_ >= bytes_between_loss_checks) {
      unchecked_bytes_ = 0;
      adapt_if_lossy(socket_.fd());
    }
    FERRY_TRY(write_prefix(bytes));
    return unless_broken([&] { return writer_.flush(); });
  }
  Result<> write_prefix(ByteView bytes) override {
    return unless_broken([&] { return writer_.append(bytes); });
  }
  Result<> read(MutableByteView bytes) override {
    return unless_broken([&] { return reader_.read(bytes); });
  }

  void cancel() override {
    broken_ = true;
    // Closing then resets the connection, where it would otherwise wait to send what is queued.
    const linger at_once{.l_onoff = 1, .l_linger = 0};
    (void)setsockopt(socket_.fd(), SOL_SOCKET, SO_LINGER, &at_once, sizeof at_once);
    shutdown(socket_.fd(), SHUT_RDWR);
  }

  bool is_losing() const override {
    return state_of(socket_.fd()).tcpi_retransmits >= retransmits_max;
  }

  int socket() const override { return socket_.fd(); }

 private:
  template <class Step>
  Result<> unless_broken(Step step) {
    if (!broken_) {
      Result<> outcome = step();
      if (outcome || !broken_.exchange(true)) return outcome;
    }
    return fail("the transfer was cancelled");
  }

  TlsSocket socket_;
  RecordWriter writer_;
  RecordReader reader_;
  std::size_t unchecked_bytes_ = 0;
  std::atomic<bool> broken_ = false;
};

}  // namespace

std::unique_ptr<Stream> make_stream(TlsSocket socket) {
  return std::make_unique<RecordStream>(std::move(socket));
}

Pending open_stream(Loop& loop, const Target& target, const Credentials& credentials, NodeId caller,
                    std::uint64_t ticket, Duration timeout,
                    std::function<void(Result<std::unique_ptr<Stream>>)> done, Packets packets) {
  return call(
      loop, target, credentials, {Introduction::Role::stream, caller, ticket}, timeout,
      [done = std::move(done)](Result<TlsSocket> socket) {
        done(std::move(socket).map(make_stream));
      },
      packets);
}

}  // namespace ferry::net
