// every-pair BYTES ROUNDS: each rank sends BYTES to every other, ROUNDS times, and checks what it
// gets. It prints the seconds of the first and the last round, and the shared memory of a rank.
// Then the two last ranks time their link while the others sleep.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#define WORLD MPI_COMM_WORLD
enum { mebibyte = 1 << 20, blocks = 9 };
static int rank, size;

static char mark(int from, int to, int round) {
  return (char)(7 * from + 3 * to + round);
}

static double time_round(int round, size_t bytes, char* sent, char* received) {
  MPI_Request* const requests = calloc(2 * (size_t)size, sizeof(MPI_Request));
  for (int peer = 0; peer < size; peer++)
    memset(sent + peer * bytes, mark(rank, peer, round), bytes);
  MPI_Barrier(WORLD);
  const double start = MPI_Wtime();
  for (int step = 0; step < size; step++) {
    const int peer = (rank + size - step) % size;
    MPI_Irecv(received + peer * bytes, bytes, MPI_BYTE, peer, 0, WORLD, &requests[step]);
  }
  for (int step = 0; step < size; step++) {
    const int peer = (rank + step) % size;
    MPI_Isend(sent + peer * bytes, bytes, MPI_BYTE, peer, 0, WORLD, &requests[size + step]);
  }
  MPI_Waitall(2 * size, requests, MPI_STATUSES_IGNORE);
  MPI_Barrier(WORLD);
  const double seconds = MPI_Wtime() - start;
  for (size_t at = 0; at < size * bytes; at++) {
    if (received[at] != mark(at / bytes, rank, round)) MPI_Abort(WORLD, 1);
  }
  free(requests);
  return seconds;
}

// The mean over all ranks. A page counts once, in equal parts for the processes that map it.
static double shared_megabytes(void) {
  FILE* const file = fopen("/proc/self/smaps_rollup", "r");
  char line[200];
  double kibibytes = 0;
  while (fgets(line, sizeof line, file)) sscanf(line, "Pss_Shmem: %lf", &kibibytes);
  fclose(file);
  MPI_Allreduce(MPI_IN_PLACE, &kibibytes, 1, MPI_DOUBLE, MPI_SUM, WORLD);
  return kibibytes * 1024 / 1e6 / size;
}

static int compare(const void* left, const void* right) {
  return (*(double*)left > *(double*)right) - (*(double*)left < *(double*)right);
}

static double one_way_microseconds(int bytes, int repeats) {
  static char sent[mebibyte], received[mebibyte];
  memset(sent, 1, sizeof sent);
  const int peer = 2 * size - 3 - rank;
  double times[blocks];
  for (int block = 0; block < blocks; block++) {
    const double start = MPI_Wtime();
    for (int repeat = 0; repeat < repeats; repeat++) {
      if (rank < peer) MPI_Send(sent, bytes, MPI_BYTE, peer, 1, WORLD);
      MPI_Recv(received, bytes, MPI_BYTE, peer, 1, WORLD, MPI_STATUS_IGNORE);
      if (rank > peer) MPI_Send(sent, bytes, MPI_BYTE, peer, 1, WORLD);
    }
    times[block] = (MPI_Wtime() - start) / repeats / 2 * 1e6;
  }
  qsort(times, blocks, sizeof *times, compare);
  return times[blocks / 2];
}

static void time_pair(void) {
  for (int bytes = 8; bytes <= mebibyte; bytes *= bytes == 8 ? 128 : 32) {
    const double time = one_way_microseconds(bytes, 20000000 / (2000 + bytes));
    if (rank == size - 1) printf(", %d bytes %.3g us", bytes, time);
  }
}

int main(int argc, char** argv) {
  if (argc != 3 || atoi(argv[1]) < 1 || atoi(argv[2]) < 1) {
    fputs("usage: every-pair BYTES ROUNDS\n", stderr);
    return 2;
  }
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(WORLD, &rank);
  MPI_Comm_size(WORLD, &size);
  const int bytes = atoi(argv[1]), rounds = atoi(argv[2]);
  char *const sent = calloc(size, bytes), *const received = calloc(size, bytes);
  const double first = time_round(0, bytes, sent, received);
  double last = first;
  for (int round = 1; round < rounds; round++) last = time_round(round, bytes, sent, received);
  const double megabytes = shared_megabytes();
  if (rank == size - 1) printf("first %.3g s, last %.3g s, %.2f MB", first, last, megabytes);

  if (size > 1 && rank >= size - 2) time_pair();
  MPI_Request end;
  MPI_Ibarrier(WORLD, &end);
  for (int is_over = 0; MPI_Test(&end, &is_over, MPI_STATUS_IGNORE), !is_over;) usleep(50000);
  if (rank == size - 1) puts("");
  MPI_Finalize();
}
