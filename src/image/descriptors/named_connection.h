// A Unix connection has the name of the listener that accepted it, for as long as it lasts.
#pragma once

#include "image/trace/fd_passer.h"

namespace ferry::image {

// A restore target that makes one end of a connection.
struct SocketOwner {
  Tracee& tracee;
  FdPasser& fd_passer;
};

// Returns the connecting end and the accepted one. The server listens on `path` for a moment.
// Whatever has that name now has it again afterwards.
Result<std::pair<Fd, Fd>> make_named_connection(const std::string& path, int type,
                                                SocketOwner server, SocketOwner client);

}  // namespace ferry::image
