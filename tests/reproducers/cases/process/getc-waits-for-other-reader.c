#include <pthread.h>
#include <semaphore.h>
#include <time.h>

#include "job.h"

static sem_t done;

static void* work(void* tasks) {
  while (getc(tasks) != EOF) sem_post(&done);
  return NULL;
}

int main(void) {
  begin();
  int ends[2];
  if (pipe(ends) != 0) return 2;
  FILE* const tasks = fdopen(ends[0], "r");
  sem_init(&done, 0, 0);
  pthread_t workers[4];
  for (int i = 0; i < 4; i++) pthread_create(&workers[i], NULL, work, tasks);
  int is_stuck = 0;
  long task = 0;
  for (const time_t end = time(NULL) + 10; !is_stuck && time(NULL) < end; task++) {
    const struct timespec limit = {time(NULL) + 10};
    is_stuck = write(ends[1], "t", 1) != 1 || sem_timedwait(&done, &limit) != 0;
  }
  close(ends[1]);
  for (int i = 0; i < 4; i++) pthread_join(workers[i], NULL);
  is_stuck ? printf("task %ld hangs in getc\n", task) : puts("all tasks done");
  return MPI_Finalize();
}
