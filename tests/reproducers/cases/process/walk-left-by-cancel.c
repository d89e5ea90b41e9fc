// A thread is cancelled in the callback of nftw.
#include <ftw.h>
#include <pthread.h>

#include "job.h"

static int visit(const char* path, const struct stat* status, int kind, struct FTW* place) {
  return pause();
}

static void* walk(void* unused) {
  nftw("/dev/null", visit, 8, 0);
  return unused;
}

int main(void) {
  begin();
  pthread_t thread;
  pthread_create(&thread, NULL, walk, NULL);
  usleep(100000);
  pthread_cancel(thread);
  pthread_join(thread, NULL);
  puts("cancelled");
  ready();
  idle();
  return MPI_Finalize();
}
