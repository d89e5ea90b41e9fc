// The data that wait in one end of a Unix socket. `sender` is the other end.
#pragma once

#include "image/descriptors/descriptor.h"

namespace ferry::image {

// These three fill in `end.unread`, and leave the socket with the same data.
Result<> peek_into_stream(SocketEnd& end, int socket);
// False if some datagram is empty. The kernel shows those only to one peek.
Result<bool> peek_into_datagrams(SocketEnd& end, int socket, int sender);
// This repeats the event of an edge-triggered watch.
Result<> read_and_resend_datagrams(SocketEnd& end, int socket, int sender);

bool has_datagrams(int socket);

// As far as the host allows.
void enlarge_send_buffer(int sender);
Result<> put_back_unread(const SocketEnd& end, int sender);

}  // namespace ferry::image
