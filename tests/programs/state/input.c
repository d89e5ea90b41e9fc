// Copies standard input to standard output, with moves while much of it is still unread.
#include "state.h"

int main(void) {
  enum { bytes_between_moves = 300000 };
  begin();
  char buffer[1000];
  ssize_t count;
  for (long copied = 0; (count = read(STDIN_FILENO, buffer, sizeof buffer)) > 0; copied += count) {
    fwrite(buffer, 1, count, stdout);
    if (copied % bytes_between_moves < count) be_moved();
  }
  CHECK(count == 0);
  be_moved();
  CHECK(read(STDIN_FILENO, buffer, 1) == 0);
  return pass();
}
