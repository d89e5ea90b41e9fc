// Standard output that the program sent to a file stays there, and a saved copy still leads out.
#include "state.h"

int main(void) {
  begin();
  const int saved = dup(STDOUT_FILENO);
  CHECK(freopen("log", "w", stdout) && close(STDIN_FILENO) == 0);
  CHECK(open("/dev/zero", O_RDONLY) == STDIN_FILENO);
  printf("flushed ");
  fflush(stdout);
  printf("buffered ");
  CHECK(writes(saved, "before\n"));
  be_moved();

  printf("after");
  fflush(stdout);
  CHECK(file_holds("log", "flushed buffered after") && writes(saved, "between\n"));
  CHECK(getchar() == 0 && dup2(saved, STDOUT_FILENO) == STDOUT_FILENO && close(saved) == 0);
  be_moved();

  puts("after");
  return pass();
}
