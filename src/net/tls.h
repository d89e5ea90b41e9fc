// TLS 1.3 with the job's key as the pre-shared key, and a fresh key exchange on top of it.
#pragma once

#include <optional>

#include "net/key.h"
#include "net/socket.h"

struct ssl_st;

namespace ferry::net {

// Never blocks. A count of zero means that the socket is not ready.
class TlsSocket {
 public:
  enum class Wait : std::uint8_t { none, readable, writable };

  // Both point at state that must outlive the handshake. The server fills in `job`.
  static TlsSocket client(Fd socket, const Credentials* credentials);
  struct Doorkeeper {
    Key root_key;
    JobId job = 0;
  };
  static TlsSocket server(Fd socket, Doorkeeper* doorkeeper);

  Result<Wait> shake_hands();
  Result<std::size_t> read(MutableByteView bytes);
  Result<std::size_t> write(ByteView bytes);
  int fd() const { return socket_.get(); }

 private:
  struct Free {
    void operator()(ssl_st* session) const;
  };
  TlsSocket(Fd socket, bool as_server, void* secrets);
  Result<Wait> explain(int outcome);

  Fd socket_;
  std::unique_ptr<ssl_st, Free> session_;
};

}  // namespace ferry::net
