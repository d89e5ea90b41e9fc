// One thread listens in MPI_Recv. Another waits by MPI_Waitany for a generalised request, which a
// third completes. Prints whether the waits ended late.
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>
static MPI_Request shared;
static _Atomic double completed_at;
static int query(void* state, MPI_Status* status) {
  return MPI_SUCCESS;
}
static int release(void* state) {
  return MPI_SUCCESS;
}
static int cancel(void* state, int complete) {
  return MPI_SUCCESS;
}
static void* listen_on(void* unused) {
  MPI_Recv(NULL, 0, MPI_INT, 0, 0, MPI_COMM_SELF, MPI_STATUS_IGNORE);
  return NULL;
}
static void* work(void* round) {
  usleep(1400000 + 23000 * (long)round);
  completed_at = MPI_Wtime();
  MPI_Grequest_complete(shared);
  return NULL;
}
int main(int argc, char** argv) {
  int level, which, late = 0;
  pthread_t listener, worker;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &level);
  pthread_create(&listener, NULL, listen_on, NULL);
  usleep(100000);
  for (long round = 0; round < 5; round++) {
    MPI_Request request;
    MPI_Grequest_start(query, release, cancel, NULL, &request);
    shared = request;
    pthread_create(&worker, NULL, work, (void*)round);
    MPI_Waitany(1, &request, &which, MPI_STATUS_IGNORE);
    const double delay = MPI_Wtime() - completed_at;
    fprintf(stderr, "%.1f ms\n", delay * 1e3);
    late += delay > 0.02;
    pthread_join(worker, NULL);
  }
  puts(late >= 2 ? "late" : "prompt");
  MPI_Send(NULL, 0, MPI_INT, 0, 0, MPI_COMM_SELF);
  pthread_join(listener, NULL);
  return MPI_Finalize();
}
