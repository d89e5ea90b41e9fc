// The sockets by which libraries talk to daemons of which every node has its own.
#pragma once

#include "image/descriptors/of_kind.h"
#include "image/descriptors/socket_state.h"

namespace ferry::image {

enum class Service : std::uint8_t {
  none,
  unconnected,   // it has no name and no peer, like that of the journal's library
  log,           // it only sends, so a new connection is as good as the old
  reconnecting,  // its library keeps it, and connects again once the daemon has closed it
  one_call,      // its library closes it when it has the answer
};

Service service_of(int socket);

// Whether the stopped process has yet to take an answer from that socket.
bool awaits_answer(const BorrowedDescriptor& socket);

struct ServiceSocket {
  Service service = Service::none;
  SocketShape shape;
  std::string path;
};

// At the destination.
Result<Fd> make_service_socket(const ServiceSocket& wanted);

}  // namespace ferry::image
