// Sockets with both ends in the process keep what is in flight, its boundaries, a shutdown
// and a reset.
#include <sys/socket.h>

#include "state.h"

int main(void) {
  begin();
  int stream[2], datagrams[2], half_closed[2], reset[2];
  char buffer[64];
  CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, stream) == 0);
  CHECK(socketpair(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK, 0, datagrams) == 0);
  CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, half_closed) == 0);
  CHECK(writes(stream[0], "there") && writes(stream[1], "back") && reads(stream[1], "t"));
  CHECK(writes(datagrams[0], "one") && writes(datagrams[0], "") && writes(datagrams[0], "three"));
  CHECK(writes(half_closed[0], "bye") && shutdown(half_closed[0], SHUT_WR) == 0);
  CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, reset) == 0);
  CHECK(writes(reset[0], "never read") && writes(reset[1], "last") && close(reset[1]) == 0);
  be_moved();

  CHECK(reads(stream[1], "here") && reads(stream[0], "back"));
  CHECK(writes(stream[0], "more") && reads(stream[1], "more"));
  const ssize_t lengths[] = {3, 0, 5, -1};
  for (int i = 0; i < COUNT(lengths); i++) {
    CHECK(read(datagrams[1], buffer, sizeof buffer) == lengths[i]);
  }
  CHECK(reads(half_closed[1], "bye") && recv(half_closed[1], buffer, 1, MSG_DONTWAIT) == 0);
  CHECK(writes(half_closed[1], "still") && reads(half_closed[0], "still"));
  CHECK(reads(reset[0], "last") && read(reset[0], buffer, 1) < 0 && errno == ECONNRESET);
  return pass();
}
