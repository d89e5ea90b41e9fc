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

int main(void) {
  begin();
  int id = next_id(), ids[ranks], nearest = 1 << 30;
  MPI_Allgather(&id, 1, MPI_INT, ids, 1, MPI_INT, MPI_COMM_WORLD);
  for (int i = 1; i < ranks; i++)
    if (ids[i] > ids[0] && ids[i] < nearest) nearest = ids[i];
  for (int left = nearest - ids[0]; rank == 0 && left > 0 && left < 300000; left--) next_id();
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
