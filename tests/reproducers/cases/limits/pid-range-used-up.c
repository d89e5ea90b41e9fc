// Rank 0 starts short-lived threads until it has used up its range of pids. Then each rank starts a
// child, and they compare the children's pids while all are alive. A script's tmp.$$ would be one
// file.
#include <pthread.h>
#include <sys/wait.h>

#include "job.h"

static void* own_id(void* nothing) {
  return (void*)(long)gettid();
}

static int next_id(void) {
  pthread_t thread;
  void* id;
  pthread_create(&thread, NULL, own_id, NULL);
  pthread_join(thread, &id);
  return (long)id;
}

// On a busy machine 130,000 threads take minutes, so all but the last are only counted.
static void use_up(int last, int wanted) {
  if (wanted - last > 200) {
    FILE* counter = fopen("/proc/sys/kernel/ns_last_pid", "w");
    if (fprintf(counter, "%d", last = wanted - 200) < 0 || fclose(counter) != 0) abort();
  }
  for (; last < wanted; last++) next_id();
}

int main(void) {
  begin();
  int id = next_id(), ids[ranks], nearest = 1 << 30;
  MPI_Allgather(&id, 1, MPI_INT, ids, 1, MPI_INT, MPI_COMM_WORLD);
  for (int i = 1; i < ranks; i++)
    if (ids[i] > ids[0] && ids[i] < nearest) nearest = ids[i];
  if (rank == 0 && nearest - ids[0] < 300000) use_up(ids[0], nearest);
  if (rank == 0) close(creat("ready", 0644));
  while (access("ready", F_OK) != 0) usleep(100000);
  int child = fork(), twice = 0;
  if (child == 0) _exit(0);
  MPI_Allgather(&child, 1, MPI_INT, ids, 1, MPI_INT, MPI_COMM_WORLD);
  for (int i = 1; i < ranks; i++) twice += ids[i] == ids[0];
  if (rank == 0) printf("%d other children have the pid of rank 0's\n", twice);
  MPI_Barrier(MPI_COMM_WORLD);
  wait(NULL);
  return MPI_Finalize();
}
