// Neither call comes back short in a process that gets no signal.
#include <pthread.h>
#include <sys/sendfile.h>

#include "job.h"

enum { bytes = 64 << 20 };
static volatile int going = 1, short_reads, short_copies;

static void* clear(void* buffer) {
  const int zeros = open("/dev/zero", O_RDONLY);
  while (going) short_reads += read(zeros, buffer, bytes) != bytes;
  return NULL;
}

static void* copy(void* buffer) {
  const int from = open("/dev/shm/from", O_RDWR | O_CREAT, 0600), to = creat("/dev/shm/to", 0600);
  if (write(from, buffer, bytes) != bytes) abort();
  while (going) {
    lseek(to, 0, SEEK_SET);
    short_copies += sendfile(to, from, &(off_t){0}, bytes) != bytes;
  }
  return NULL;
}

int main(void) {
  begin();
  pthread_t threads[2];
  for (int i = 0; i < 2 && rank == 1; i++)
    pthread_create(&threads[i], NULL, i ? copy : clear, calloc(bytes, 1));
  sleep(1);
  ready();
  idle();
  going = 0;
  for (int i = 0; i < 2 && rank == 1; i++) pthread_join(threads[i], NULL);
  if (rank == 1) printf("%d short reads, %d short copies\n", short_reads, short_copies);
  return MPI_Finalize();
}
