// Whose sockets this host has at an address and port.
#pragma once

#include <sys/types.h>

#include <optional>
#include <string_view>

namespace ferry::net {

// Any user but root and this one. `endpoint` is as from remote_endpoint(). Connections to different
// peers can have one port, so with `peer` only the connection to that endpoint counts.
std::optional<uid_t> find_other_user_at(std::string_view endpoint, std::string_view peer = {});

// Whether the other end of a connection is closed, in which case its owner is no longer known.
bool has_hung_up(int socket);

}  // namespace ferry::net
