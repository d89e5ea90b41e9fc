// One launch request to one agent, on a connection of its own.
#pragma once

#include "net/connection.h"
#include "protocol/launch_messages.h"

namespace ferry::agent {

struct Response {
  protocol::LaunchReply reply;
  std::shared_ptr<net::Connection> connection;  // has no handlers
};

// The timeout covers the whole request, from the dial to the reply. `on_connected` is as in
// net::call().
[[nodiscard]] net::Pending request(net::Loop& loop, const net::Target& target,
                                   const net::Credentials& credentials,
                                   const protocol::LaunchRequest& message, Duration timeout,
                                   std::function<void(Result<Response>)> done,
                                   net::Packets packets = net::Packets::usual,
                                   net::Task on_connected = {});

inline void reply(net::Connection& connection, const protocol::LaunchReply& message) {
  connection.send(net::Topic::launch, message);
}

}  // namespace ferry::agent
