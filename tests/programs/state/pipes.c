// Pipes keep their unread bytes and their capacity, and a closed end stays closed.
#include "state.h"

enum { capacity = 256 * 1024 };

int main(void) {
  static char contents[capacity];
  begin();
  int full[2], unwritable[2], unreadable[2];
  CHECK(pipe2(full, O_NONBLOCK) == 0 && pipe(unwritable) == 0 && pipe(unreadable) == 0);
  CHECK(fcntl(full[1], F_SETPIPE_SZ, capacity) == capacity);
  fill(contents, capacity, 1);
  CHECK(write(full[1], contents, capacity) == capacity);
  CHECK(writes(unwritable[1], "first last") && reads(unwritable[0], "first "));
  CHECK(close(unwritable[1]) == 0 && close(unreadable[0]) == 0);
  signal(SIGPIPE, SIG_IGN);
  be_moved();

  CHECK(!writes(full[1], "x") && errno == EAGAIN);
  memset(contents, 0, capacity);
  CHECK(read(full[0], contents, capacity) == capacity && is_filled(contents, capacity, 1));
  CHECK(writes(full[1], "again") && reads(full[0], "again"));
  CHECK(reads(unwritable[0], "last") && read(unwritable[0], contents, 1) == 0);
  CHECK(!writes(unreadable[1], "x") && errno == EPIPE);
  return pass();
}
