// Starts that many children, one after the other, and prints their pids with the rank.
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>

// Whether the next pid lies in the last sixteenth of the rank's range.
static int is_near_the_end(void) {
  char range[80] = "";
  int first = 0, count = 0, last = 0;
  if (readlink("/var/local/ferry-guest/pids", range, sizeof range - 1) < 0) return 0;
  FILE* counter = fopen("/proc/sys/kernel/ns_last_pid", "r");
  if (sscanf(range, "%d %d", &first, &count) != 2 || fscanf(counter, "%d", &last) != 1) abort();
  fclose(counter);
  return last + 1 - first >= count - count / 16;
}

int main(int count, char** arguments) {
  setvbuf(stdout, NULL, _IOLBF, 0);
  for (int left = atoi(arguments[1]); left > 0; left--) {
    while (getenv("PATIENT") && is_near_the_end()) usleep(10000);
    if (vfork() == 0) _exit(0);
    printf("%d %s\n", wait(NULL), arguments[2]);
  }
  return 0;
}
