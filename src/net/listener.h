// A node's only port. It limits the number of unauthenticated connections and their lifetime. It
// passes every other connection to the handler for its purpose.
#pragma once

#include <map>

#include "base/stream.h"
#include "net/connection.h"

namespace ferry::net {

// A link between ranks is not TLS. It opens with a hello of this size that starts with this byte.
constexpr std::byte link_hello_mark{'F'};
constexpr std::size_t link_hello_bytes = 128;

class Listener {
 public:
  // For all handlers but the last two, the caller has proved the key of the callee's job. That job
  // need not be the one that runs here, and the callee need not be this node.
  struct Handlers {
    std::function<void(const Callee&, NodeId caller, Incarnation, std::shared_ptr<Connection>)>
        on_node;
    std::function<void(const Callee&, std::shared_ptr<Connection>)> on_command;
    std::function<void(const Callee&, NodeId caller, std::uint64_t ticket, std::unique_ptr<Stream>)>
        on_stream;
    std::function<void(const Callee&, std::shared_ptr<Connection>)> on_home;  // Topic::home
    std::function<void(Fd socket, ByteView unchecked_hello)> on_link;
    std::function<void(const Callee&, std::shared_ptr<Connection>)> on_ticket;
  };

  Listener(Loop& loop, Fd socket, const AgentKey& key, Handlers handlers);
  ~Listener();

 private:
  class Unauthenticated;
  void accept_connections();
  void make_room();

  Loop& loop_;
  Fd socket_;
  Watch watch_;
  Timer retry_;
  AgentKey key_;
  Handlers handlers_;
  std::map<std::uint64_t, std::unique_ptr<Unauthenticated>>
      unauthenticated_;  // by order of arrival
  std::uint64_t arrivals_ = 0;
};

}  // namespace ferry::net
