// Every pair of ranks talks, and then they make a window, as many codes do at their start. The
// program keeps open all the files that the manual leaves it, and opens one more in each step.
#include <errno.h>
#include <sys/resource.h>

#include "job.h"

enum { spare_descriptors = 6, most_ranks = 64 };

static void talk_to_all(void) {
  int out[most_ranks] = {0}, in[most_ranks];
  MPI_Request requests[2 * most_ranks];
  for (int peer = 0; peer < ranks; peer++) {
    MPI_Irecv(&in[peer], 1, MPI_INT, peer, 0, MPI_COMM_WORLD, &requests[2 * peer]);
    MPI_Isend(&out[peer], 1, MPI_INT, peer, 0, MPI_COMM_WORLD, &requests[2 * peer + 1]);
  }
  MPI_Waitall(2 * ranks, requests, MPI_STATUSES_IGNORE);
}

int main(void) {
  begin();
  struct rlimit limit;
  getrlimit(RLIMIT_NOFILE, &limit);
  const int left_free = limit.rlim_cur / 3 + spare_descriptors;
  for (int file = 0; file >= 0 && file < (int)limit.rlim_cur - left_free;)
    file = open("/dev/null", O_RDONLY);

  talk_to_all();
  MPI_Win window;
  void* memory;
  MPI_Win_allocate(4096, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &memory, &window);
  int failures = 0;
  for (int step = 0; step < 300; step++) {
    talk_to_all();
    const int file = open("/dev/null", O_RDONLY);
    failures += file < 0 && errno == EMFILE;
    close(file);
  }
  MPI_Win_free(&window);
  MPI_Allreduce(MPI_IN_PLACE, &failures, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  if (rank == 0) puts(failures ? "too many open files" : "every file was opened");
  MPI_Finalize();
}
