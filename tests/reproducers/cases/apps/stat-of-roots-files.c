// Threads look at a file of root's again and again, as those that poll for a site's flag or walk a
// shared data set do. With "fork", the main thread starts workers meanwhile; the threads then end.
#include <fcntl.h>
#include <mpi.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

static atomic_int done, changes;

static void* look(void* unused) {
  struct stat first, now;
  stat("/etc/passwd", &first);
  while (!done) changes += stat("/etc/passwd", &now) != 0 || now.st_uid != first.st_uid;
  return unused;
}

int main(int argc, char** argv) {
  int level, rank, count = atoi(argv[1]);
  MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &level);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  pthread_t threads[64];
  if (rank != 1) count = 0;
  for (int i = 0; i < count; i++) pthread_create(&threads[i], NULL, look, NULL);
  if (rank == 1 && argc > 2) {
    for (int i = 0; i < 4; i++) {
      usleep(20000);
      if (fork() != 0) continue;
      while (access("stop", F_OK) != 0) usleep(20000);
      _exit(0);
    }
    done = 1;
    while (count > 0) pthread_join(threads[--count], NULL);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) close(creat("ready", 0644));
  for (int stop = 0; !stop; usleep(10000)) {
    stop = access("stop", F_OK) == 0;
    MPI_Bcast(&stop, 1, MPI_INT, 0, MPI_COMM_WORLD);
  }
  done = 1;
  while (count > 0) pthread_join(threads[--count], NULL);
  while (wait(NULL) > 0) continue;
  if (rank == 1) printf("%d changes\n", changes);
  MPI_Finalize();
}
