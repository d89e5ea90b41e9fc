// One thread waits by MPI_Waitany, and another polls by MPI_Iprobe. Each MPI_Waitany must name a
// request that has not been named yet. A timer makes the polling thread sleep at random places, as
// a crowded machine's scheduler does. Arguments: seconds, and 0 for no timer.
#define _GNU_SOURCE
#include <mpi.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>
enum { each = 12, most = 16 * each };
static _Atomic int over;
static int naps;
static void nap(int number) {
  nanosleep(&(struct timespec){0, 60000}, NULL);
}
static void* poll_on(void* unused) {
  timer_t timer;
  struct sigevent event = {
      .sigev_notify = SIGEV_THREAD_ID, .sigev_signo = SIGALRM, ._sigev_un._tid = gettid()};
  signal(SIGALRM, nap);
  timer_create(CLOCK_MONOTONIC, &event, &timer);
  for (int found; !over;) {
    struct itimerspec left;
    timer_gettime(timer, &left);
    if (naps && !left.it_value.tv_nsec)
      timer_settime(timer, 0, &(struct itimerspec){{0}, {0, 5000 + rand() % 20000}}, NULL);
    MPI_Iprobe(MPI_ANY_SOURCE, 1, MPI_COMM_WORLD, &found, MPI_STATUS_IGNORE);
  }
  return NULL;
}
int main(int argc, char** argv) {
  int level, rank, ranks, done = 0, out[most] = {0}, in[most];
  MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &level);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank), MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  naps = atoi(argv[2]);
  pthread_t second;
  pthread_create(&second, NULL, poll_on, NULL);
  int n = ranks * each;
  long calls = 0;
  for (double end = MPI_Wtime() + atoi(argv[1]); !done;) {
    MPI_Request sends[most], receives[most];
    for (int i = 0; i < n; i++)
      MPI_Irecv(in + i, 1, MPI_INT, i / each, 0, MPI_COMM_WORLD, receives + i);
    for (int i = 0; i < n; i++)
      MPI_Isend(out + i, 1, MPI_INT, i % ranks, 0, MPI_COMM_WORLD, sends + i);
    for (int left = n, which = 0, last = -1; left > 0; left--, last = which, calls++) {
      MPI_Status status;
      MPI_Waitany(n, receives, &which, &status);
      if (status.MPI_SOURCE == which / each) continue;
      printf("WRONG: rank %d, call %ld: index %d (the last was %d), source %d\n", rank, calls,
             which, last, status.MPI_SOURCE);
      fflush(stdout);
      MPI_Abort(MPI_COMM_WORLD, 3);
    }
    MPI_Waitall(n, sends, MPI_STATUSES_IGNORE);
    done = MPI_Wtime() > end;
    MPI_Allreduce(MPI_IN_PLACE, &done, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
  }
  if (!rank) printf("%ld calls\n", calls);
  over = 1;
  pthread_join(second, NULL);
  return MPI_Finalize();
}
