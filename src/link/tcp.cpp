// A link between nodes.
#include <poll.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <array>

#include "base/own_call.h"
#include "link/link.h"

namespace ferry::link {
namespace {

// Up to this size one more copy costs less than the kernel's handling of a list of buffers.
constexpr std::size_t flatten_bytes_max = 8 * kibibyte;
constexpr std::size_t pieces_max = 128;
constexpr int reads_in_a_row_max = 8;
constexpr int send_flags = MSG_NOSIGNAL | MSG_DONTWAIT;

class TcpLink final : public Link {
 public:
  using Link::Link;

  std::size_t write(std::span<const ByteView> pieces) override {
    const ssize_t sent =
        total_bytes(pieces) <= flatten_bytes_max ? send_flat(pieces) : send_list(pieces);
    if (sent < 0 && errno != EAGAIN) shutdown(socket(), SHUT_RDWR);
    return static_cast<std::size_t>(std::max<ssize_t>(sent, 0));
  }

  bool has_room() override {
    pollfd entry{.fd = socket(), .events = POLLOUT};
    return own_call(SYS_poll, &entry, 1, 0) > 0;
  }

  ReadResult read(Sink& sink, bool /*signalled*/) override {
    const MutableByteView scratch = sink.scratch();
    return scratch.empty() ? read_through_stack(sink) : read_through(scratch, sink);
  }

  bool in_memory() const override { return false; }
  std::uint32_t arm(bool wants_room) override { return wants_room ? POLLIN | POLLOUT : POLLIN; }

 private:
  [[gnu::noinline]] ReadResult read_through_stack(Sink& sink) {
    std::array<std::byte, Sink::scratch_bytes> scratch;
    return read_through(scratch, sink);
  }

  ReadResult read_through(MutableByteView scratch, Sink& sink) {
    for (int reads = 0; reads < reads_in_a_row_max; ++reads) {
      const MutableByteView room = sink.room();
      const ssize_t result = receive(room, scratch);
      if (result < 0 && errno == EAGAIN)
        return reads == 0 ? ReadResult::nothing : ReadResult::something;
      if (result <= 0) return ReadResult::ended;
      const auto bytes = static_cast<std::size_t>(result);
      if (!room.empty()) sink.filled(std::min(bytes, room.size()));
      if (bytes > room.size()) sink.take(scratch.first(bytes - room.size()));
      if (bytes < room.size() + scratch.size()) break;
    }
    return ReadResult::something;
  }

  ssize_t send_flat(std::span<const ByteView> pieces) {
    std::array<std::byte, flatten_bytes_max> flat;
    const std::size_t size = concatenate(pieces, flat.data());
    return own_call(SYS_sendto, socket(), flat.data(), size, send_flags);
  }

  ssize_t send_list(std::span<const ByteView> pieces) {
    std::array<iovec, pieces_max> list;
    msghdr header{.msg_iov = list.data(), .msg_iovlen = std::min(pieces.size(), pieces_max)};
    for (std::size_t index = 0; index < header.msg_iovlen; ++index) {
      list[index] = {const_cast<std::byte*>(pieces[index].data()), pieces[index].size()};
    }
    return own_call(SYS_sendmsg, socket(), &header, send_flags);
  }

  ssize_t receive(MutableByteView first, MutableByteView second) {
    if (first.empty())
      return own_call(SYS_recvfrom, socket(), second.data(), second.size(), MSG_DONTWAIT);
    std::array<iovec, 2> list{{{first.data(), first.size()}, {second.data(), second.size()}}};
    msghdr header{.msg_iov = list.data(), .msg_iovlen = list.size()};
    return own_call(SYS_recvmsg, socket(), &header, MSG_DONTWAIT);
  }
};

}  // namespace

std::unique_ptr<Link> make_tcp_link(Fd socket) {
  return std::make_unique<TcpLink>(std::move(socket));
}

}  // namespace ferry::link
