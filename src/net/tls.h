// TLS 1.3 with the job's key as the pre-shared key, and a fresh key exchange on top of it.
#pragma once

#include <optional>

#include "net/key.h"
#include "net/record_cipher.h"
#include "net/socket.h"

struct ssl_st;

namespace ferry::net {

// The agent that a caller wants to reach. The key authenticates it, so a relay that leads the call
// to another agent cannot change it.
struct Callee {
  JobId job = 0;
  std::string address;     // as the job lists the node, in the form that is_listed_at() compares
  std::string endpoint;    // remote_endpoint() at the caller
  bool by_ticket = false;  // the caller has the job's ticket in place of its key

  static Callee of(JobId job, const Address& address, int socket);
  bool is_listed_at(const Address& listed) const;
};

// Never blocks. A count of zero means that the socket is not ready.
class TlsSocket {
 public:
  enum class Wait : std::uint8_t { none, readable, writable };

  // Both point at state that must outlive the handshake. The server fills in `callee`.
  struct Claim {
    Key job_key;
    Callee callee;
  };
  static TlsSocket client(Fd socket, Claim* claim);
  struct TlsAcceptor {
    AgentKey key;
    Callee callee;
  };
  static TlsSocket server(Fd socket, TlsAcceptor* tls_acceptor);

  Result<Wait> shake_hands();
  Result<std::size_t> read(MutableByteView bytes);
  Result<std::size_t> write(ByteView bytes);
  int fd() const { return socket_.get(); }

  // After the handshake: a key for what one end sends outside TLS, on this connection only. read()
  // takes no byte from the socket beyond the TLS record that it needs.
  enum class Sender : bool { this_end, other_end };
  RecordCipher::Secret export_key(Sender sender) const;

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
