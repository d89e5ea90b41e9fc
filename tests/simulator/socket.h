// One end of a TCP connection: bytes arrive in order, in any portions, until a reset.
#pragma once

#include <variant>

#include "protocol/directory/messages.h"
#include "simulator/network.h"

namespace ferry::simulator {

class Socket;
using SocketPointer = std::shared_ptr<Socket>;

class Socket {
 public:
  static std::pair<SocketPointer, SocketPointer> connect(Network& network, NodeId from, NodeId to);
  ~Socket();  // closes it

  // Tells the owner, on its own time, whenever there may be something to read or room to write.
  void watch(const std::shared_ptr<Actor>& owner, Task on_ready);

  std::size_t write(ByteView bytes);
  Bytes read(std::size_t bytes_max = SIZE_MAX);
  bool at_end() const;
  void reset();
  void stop_probing();  // a caller's kernel does that until then, and so notices a vanished peer

  // A hello or its answer. Its content is kept beside the stream, and one byte stands for it there.
  struct Gibberish {};
  using Opening = std::variant<protocol::directory::Call, protocol::directory::Refusal,
                               protocol::Welcome, Gibberish>;
  void write_opening(const Opening& opening);
  void omit_opening() { omits_opening_ = true; }  // a ring's reader takes it for a wake-up
  std::optional<Opening> read_opening();

  struct Connection;
  Socket(std::shared_ptr<Connection> connection, int side)
      : connection_(std::move(connection)), side_(side) {}

 private:
  std::shared_ptr<Connection> connection_;
  int side_;
  bool omits_opening_ = false;
};

}  // namespace ferry::simulator
