// What the kernel tells of a socket that the host has borrowed, and stand-ins for a broken one.
#pragma once

#include <sys/socket.h>

#include <optional>
#include <vector>

#include "base/fd.h"
#include "image/descriptors/socket_options.h"
#include "image/socket_option.h"

namespace ferry::image {

// Such as " to 10.0.0.7 port 80" or " on /run/x". Empty if it has no address.
std::string describe_address(int socket);

// Nothing unless the socket is a Unix socket that has this address. Empty if that has no name. A
// name in the abstract namespace begins with "@".
std::optional<std::string> unix_name(int socket, decltype(&getsockname) ask);
bool is_in_scratch(const std::string& path);

int unread_bytes(int descriptor);
bool has_pending_error(int socket);

// What a new socket needs to be like an old one, apart from its peer and its data.
struct SocketShape {
  std::int32_t family = 0;
  std::int32_t type = 0;
  SocketOptions options;
};
Result<SocketShape> shape_of_socket(int socket);
Result<Fd> make_socket(const SocketShape& shape);

// Of a stream that has ended. Nothing if the kernel does not show which error it was.
std::optional<int> error_that_ended(int socket);

struct ConnectionEnd {
  std::int32_t error = ECONNRESET;  // or ECONNREFUSED
  bool is_unread = true;            // the socket's next call fails with it
};
Result<Fd> make_broken_connection(const SocketShape& shape, ConnectionEnd end = {});

}  // namespace ferry::image
