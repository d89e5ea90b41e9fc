// A rank that waits leaves its core to others, and one that only tests is never put to sleep.
#include <sys/resource.h>
#include <time.h>
#include <unistd.h>

#include "expect.h"
#include "naps.h"

static long sleeps(void) {
  struct rusage usage;
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_nvcsw;
}

static void wait_for_a_late_peer(void) {
  const clock_t began = clock();
  naps = 0;
  if (rank == 0) sleep(2);
  MPI_Barrier(MPI_COMM_WORLD);
  EXPECT(rank == 0 || naps > 0);
  EXPECT(clock() - began < CLOCKS_PER_SEC / 4);
}

static long test_for(double seconds, MPI_Request* request) {
  long tests = 0;
  int done;
  for (const double until = MPI_Wtime() + seconds; MPI_Wtime() < until || tests < 5000; tests++) {
    MPI_Test(request, &done, MPI_STATUS_IGNORE);
  }
  return tests;
}

// A wait this long sleeps once in 16 polls. A few sleeps come from meeting the service thread.
static void test_in_vain(void) {
  MPI_Request request;
  MPI_Irecv(NULL, 0, MPI_BYTE, rank, 0, MPI_COMM_WORLD, &request);
  naps = 0;
  test_for(0.1, &request);
  const long sleeps_before = sleeps();
  const long tests = test_for(0.3, &request);
  EXPECT(sleeps() - sleeps_before < tests / 50);
  EXPECT(naps == 0);
  MPI_Send(NULL, 0, MPI_BYTE, rank, 0, MPI_COMM_WORLD);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
}

int main(void) {
  begin(MPI_THREAD_SINGLE);
  wait_for_a_late_peer();
  if (rank == 0) test_in_vain();
  return end();
}
