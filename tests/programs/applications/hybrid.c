// MPI + OpenMP: every thread of every rank passes numbers round a ring and adds to a window.
// Runs for the rounds given, or else until the file "stop" appears.
#include <mpi.h>
#include <omp.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { threads = 3, words = 20000 };
static uint64_t state[threads][words], halo[threads][words], tallies[threads];

static uint64_t step(int rank, int size, int round, MPI_Win window) {
  uint64_t digest = 0;
#pragma omp parallel num_threads(threads) reduction(^ : digest)
  {
    const int thread = omp_get_thread_num(), count = 1 + round * 7919 % words;
    const int left = (rank + size - 1) % size, right = (rank + 1) % size;
    MPI_Sendrecv(state[thread], count, MPI_UINT64_T, right, thread, halo[thread], count,
                 MPI_UINT64_T, left, thread, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    for (int word = 0; word < words; ++word) {
      uint64_t* own = &state[thread][word];
      *own = *own * 6364136223846793005U + (halo[thread][word] >> 7) + rank + thread + word;
      digest ^= *own;
    }
    MPI_Accumulate(state[thread], 1, MPI_UINT64_T, left, thread, 1, MPI_UINT64_T, MPI_SUM, window);
  }
  MPI_Win_fence(0, window);
  for (int thread = 0; thread < threads; ++thread) digest += tallies[thread];
  return digest;
}

int main(int argc, char** argv) {
  int provided, rank, size, round = 0;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &provided);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_Win window;
  MPI_Win_create(tallies, sizeof tallies, sizeof *tallies, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
  MPI_Win_fence(0, window);
  for (int stop = 0; !stop;) {
    uint64_t digest = step(rank, size, ++round, window);
    MPI_Allreduce(MPI_IN_PLACE, &digest, 1, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD);
    if (rank == 0) printf("round %d %016lx\n", round, digest);
    if (argc == 1) usleep(3000);
    stop = argc > 1 ? round == atoi(argv[1]) : access("stop", F_OK) == 0;
    MPI_Bcast(&stop, 1, MPI_INT, 0, MPI_COMM_WORLD);
  }
  MPI_Win_free(&window);
  return MPI_Finalize();
}
