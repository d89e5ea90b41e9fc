#include "link/link.h"

#include <sys/socket.h>
#include <sys/syscall.h>

#include "base/own_call.h"

namespace ferry::link {

// Closing alone would not reach the peer while a child of the program holds a copy of the socket.
Link::~Link() {
  own_call(SYS_shutdown, socket(), SHUT_WR);
}

bool Link::write_preface(ByteView bytes) {
  return send(socket(), bytes.data(), bytes.size(), MSG_NOSIGNAL | MSG_DONTWAIT) ==
         std::ssize(bytes);
}

}  // namespace ferry::link
