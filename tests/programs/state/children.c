// A rank can start children between moves, and wait for them.
#include <sys/wait.h>

#include "state.h"

int main(void) {
  begin();
  for (int round = 0; round < 2; round++) {
    be_moved();
    int status;
    const pid_t parent = getpid();
    const pid_t child = fork();
    if (child == 0) _exit(getppid() == parent ? 5 : 1);
    CHECK(waitpid(child, &status, 0) == child && WEXITSTATUS(status) == 5);
    CHECK(system("echo from a shell > said") == 0 && file_holds("said", "from a shell\n"));
  }
  return pass();
}
