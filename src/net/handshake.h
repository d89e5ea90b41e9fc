// How every TLS connection opens: both ends prove the key, then each says who it is.
#pragma once

#include "net/socket.h"
#include "net/tls.h"
#include "protocol/topic.h"

namespace ferry::net {

// Its layout never changes, so that any two versions can tell that they differ.
struct Introduction {
  enum class Role : std::uint8_t { node, command, stream, home };
  Role role = Role::node;
  NodeId node = 0;           // the caller, unless it is a command
  std::uint64_t ticket = 0;  // which transfer a stream belongs to, or a node's incarnation
  std::uint32_t version = protocol::wire_version;
};

struct Introduced {
  TlsSocket socket;
  Introduction other;
};
using OnIntroduced = std::function<void(Result<Introduced>)>;

class Handshake {
 public:
  // `done` may destroy the handshake.
  Handshake(Loop& loop, TlsSocket socket, const Introduction& own, OnIntroduced done);

 private:
  void advance();
  Result<TlsSocket::Wait> exchange();
  Result<Introduced> conclude();

  TlsSocket socket_;
  std::optional<Watch> watch_;
  OnIntroduced done_;
  Bytes own_;
  Bytes other_;
  std::size_t bytes_written_ = 0;
  std::size_t bytes_read_ = 0;
};

// Connects and shakes hands as the client. `on_connected` is called between the two, and must not
// end the call.
[[nodiscard]] Pending call(Loop& loop, const Target& target, const Credentials& credentials,
                           const Introduction& own, Duration timeout,
                           std::function<void(Result<TlsSocket>)> done,
                           Packets packets = Packets::usual, Task on_connected = {});

}  // namespace ferry::net
