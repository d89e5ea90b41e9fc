// Starts that many children, one after the other, and prints their pids.
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>

int main(int count, char** arguments) {
  setvbuf(stdout, NULL, _IOLBF, 0);
  for (int left = atoi(arguments[1]); left > 0; left--) {
    if (vfork() == 0) _exit(0);
    printf("%d\n", wait(NULL));
  }
  return 0;
}
