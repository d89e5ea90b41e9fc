#include <poll.h>
#include <pthread.h>

#include "job.h"

// From the Boehm collector's gc.h.
void GC_init(void), GC_gcollect(void), *GC_malloc(size_t);
int GC_pthread_create(pthread_t*, const pthread_attr_t*, void*(*)(void*), void*),
    GC_pthread_join(pthread_t, void**);

static struct pollfd input = {.events = POLLIN};

static __attribute__((noipa)) long* make_result(void) {
  long* result = GC_malloc(8192);
  result[5] = 42;
  return result;
}

// Any work that uses the stack.
static __attribute__((noipa)) void work(void) {
  volatile char room[16384];
  for (size_t i = 0; i < sizeof room; i++) room[i] = 0;
}

// The compiler keeps `result` in a register.
static void* wait_and_report(void* unused) {
  long* result = make_result();
  make_result();
  work();
  while (poll(&input, 1, 100000) != 1) continue;
  printf("rank %d: result %ld\n", rank, result[5]);
  return NULL;
}

int main(void) {
  GC_init();
  begin();
  int ends[2];
  pthread_t thread;
  if (pipe(ends) != 0) abort();
  input.fd = ends[0];
  GC_pthread_create(&thread, NULL, wait_and_report, NULL);
  usleep(200000);
  ready();
  idle();
  GC_gcollect();
  for (int i = 0; i < 1000; i++) ((long*)GC_malloc(8192))[5] = -1;
  if (write(ends[1], "", 1) != 1) abort();
  GC_pthread_join(thread, NULL);
  return MPI_Finalize();
}
