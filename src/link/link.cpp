#include "link/link.h"

#include <sys/socket.h>

namespace ferry::link {

// Closing alone would not reach the peer while a child of the program holds a copy of the socket.
Link::~Link() {
  shutdown(socket(), SHUT_WR);
}

bool Link::write_preface(ByteView bytes) {
  return send(socket(), bytes.data(), bytes.size(), MSG_NOSIGNAL | MSG_DONTWAIT) ==
         std::ssize(bytes);
}

}  // namespace ferry::link
