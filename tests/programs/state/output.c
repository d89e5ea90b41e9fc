// Prints numbered lines to both streams all through the moves, each line in two writes.
#include "state.h"

static atomic_bool stop;

static void* print_lines(void* unused) {
  long line = 0;
  for (; !stop; line++) {
    for (int stream = STDOUT_FILENO; stream <= STDERR_FILENO; stream++) {
      CHECK(dprintf(stream, "line ") > 0 && dprintf(stream, "%ld\n", line) > 0);
    }
    if (line % 20 == 0) usleep(100);
  }
  printf("%ld lines\n", line);
  return unused;
}

int main(void) {
  begin();
  const pthread_t printer = start_thread(print_lines, NULL);
  for (int i = 0; i < 5; i++) be_moved();
  stop = true;
  join(printer);
  return pass();
}
