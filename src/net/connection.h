// Control messages between two processes of a job, in order, over TLS 1.3.
#pragma once

#include <deque>

#include "base/codec.h"
#include "net/tls.h"
#include "protocol/topic.h"

namespace ferry::net {

using protocol::Topic;

// The longest messages are a status and the root's table, with about 50 bytes and an obstacle for
// each rank. A receiver allocates only what has arrived.
constexpr std::size_t message_bytes_max = gibibyte;

// A connection stays open until close(), or until the last shared_ptr to it goes.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  using OnMessage = std::function<void(Topic, ByteView)>;
  using OnBroken = std::function<void(const Error&)>;

  // A message of more than `bytes_max` breaks the connection, at whichever end sees it first.
  static std::shared_ptr<Connection> make(Loop& loop, TlsSocket socket,
                                          std::size_t bytes_max = message_bytes_max);

  // Starts reading, or replaces the handlers. Neither is called from within a call to this class.
  void start(OnMessage on_message, OnBroken on_broken);
  // Ends the reading for good: no handler is called again, even for messages that have arrived.
  void close();

  // The connection breaks if the reader falls 64 MiB behind, not counting the longest message.
  // Bulk senders must check queued_bytes().
  void send_bytes(Topic topic, ByteView message);
  template <class Message>
  void send(Topic topic, const Message& message) {
    send_bytes(topic, encode(message));
  }
  std::size_t queued_bytes() const { return queued_bytes_; }
  std::string local_endpoint() const { return net::local_endpoint(socket_.fd()); }
  int socket() const { return socket_.fd(); }

 private:
  Connection(Loop& loop, TlsSocket socket, std::size_t bytes_max);

  void read_soon();
  void read_messages();
  bool deliver_messages();
  void write_queue();
  void break_off(Error error);

  Loop& loop_;
  TlsSocket socket_;
  Watch watch_;
  std::size_t bytes_max_;
  OnMessage on_message_;
  OnBroken on_broken_;
  Bytes input_;
  std::deque<Bytes> queue_;
  std::size_t front_bytes_written_ = 0;
  std::size_t queued_bytes_ = 0;
  std::size_t longest_queued_bytes_ = 0;  // of one message, since the queue was last empty
  bool broken_ = false;
  bool closed_ = false;
};

// For a command that talks to one agent. The error distinguishes a wrong key from an unreachable
// agent.
[[nodiscard]] Pending dial_agent(Loop& loop, const Target& target, const Credentials& credentials,
                                 Duration timeout,
                                 std::function<void(Result<std::shared_ptr<Connection>>)> done,
                                 Packets packets = Packets::usual, Task on_connected = {});

}  // namespace ferry::net
