// A small rank with that many idle threads and open files.
#include <fcntl.h>
#include <pthread.h>

#include "../core/job.h"

static void* rest(void* unused) {
  for (;;) pause();
  return unused;
}

int main(int count, char** arguments) {
  begin();
  pthread_t thread;
  for (int left = count > 2 ? atoi(arguments[1]) : 0; left > 0; left--)
    if (pthread_create(&thread, NULL, rest, NULL) != 0) return 1;
  for (int left = count > 2 ? atoi(arguments[2]) : 0; left > 0; left--)
    if (open("program", O_RDONLY) < 0) return 1;
  ready();
  while (go_on()) usleep(10000);
  return MPI_Finalize();
}
