// A host's name that only ssh's configuration knows.
#pragma once

#include "net/socket.h"

namespace ferry::cli {

// As net::find_ip(). If the name does not resolve and ssh starts the agents, it is the address of
// the HostName that ssh has for it.
[[nodiscard]] net::Pending find_ip_as_ssh_does(net::Loop& loop, const protocol::Address& address,
                                               const protocol::AgentOptions& agents,
                                               std::function<void(Result<std::string>)> done);

}  // namespace ferry::cli
