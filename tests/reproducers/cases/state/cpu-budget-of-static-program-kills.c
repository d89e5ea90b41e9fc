#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/resource.h>
#include <time.h>
#include <unistd.h>

static void work_for(double seconds) {
  const clock_t end = clock() + seconds * CLOCKS_PER_SEC;
  while (clock() < end) continue;
}

int main(void) {
  const int works = atoi(getenv("FERRY_RANK")) == 1;
  if (works) {
    work_for(3);
    close(creat("ready", 0644));
  }
  while (access("stop", F_OK) != 0) usleep(50000);
  setrlimit(RLIMIT_CPU, &(struct rlimit){clock() / CLOCKS_PER_SEC + 2, 100});
  work_for(0.1);
  sleep(3);
  puts("within its budget");
}
