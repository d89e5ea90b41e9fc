// None of these calls comes back short in a process that gets no signal.
#include <pthread.h>
#include <sys/mman.h>
#include <sys/random.h>
#include <sys/uio.h>

#include "job.h"

enum { bytes = 32 << 20, kinds = 3 };
static volatile int going = 1;
static int randomness, from, to;

static ssize_t transfer(long kind, char* buffer) {
  const struct iovec halves[] = {{buffer, bytes / 2}, {buffer + bytes / 2, bytes / 2}};
  if (kind == 0) return getrandom(buffer, bytes, 0);
  if (kind == 1) return readv(randomness, halves, 2);
  return copy_file_range(from, &(off_t){0}, to, &(off_t){0}, bytes, 0);
}

static void* repeat(void* kind) {
  char* buffer = malloc(bytes);
  long short_calls = 0;
  while (going) short_calls += transfer((long)kind, buffer) != bytes;
  return (void*)short_calls;
}

int main(void) {
  begin();
  randomness = open("/dev/urandom", O_RDONLY);
  from = memfd_create("from", 0), to = memfd_create("to", 0);
  if (write(from, calloc(bytes, 1), bytes) != bytes) abort();
  pthread_t threads[kinds];
  for (long kind = 0; kind < kinds && rank == 1; kind++)
    pthread_create(&threads[kind], NULL, repeat, (void*)kind);
  ready();
  idle();
  going = 0;
  for (int kind = 0; kind < kinds && rank == 1; kind++) {
    void* short_calls;
    pthread_join(threads[kind], &short_calls);
    printf("%ld short calls\n", (long)short_calls);
  }
  return MPI_Finalize();
}
