// ranks SEED ROUNDS ORDERS STATIC: two ranks on each node take turns at random file operations.
// Round N begins once ORDERS/go.N exists, and rank 0 makes ORDERS/done.N at its end. Each rank
// writes what it sees to ORDERS/log.RANK.
#include <limits.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>

#include "file_ops.h"

enum { turns = 8, operations_in_turn = 5 };

static const char* orders;

static const char* order(const char* name, int number) {
  static char path[PATH_MAX];
  snprintf(path, sizeof path, "%s/%s.%d", orders, name, number);
  return path;
}

static void run_static_program(const char* program) {
  char seed[16];
  snprintf(seed, sizeof seed, "%u", roll(1000000));
  fflush(stdout);
  if (fork() == 0) _exit(execl(program, program, seed, "4", NULL));
  int status;
  if (wait(&status) < 0 || status != 0) abort();
}

// It pauses, so that a drain which begins with the round stops the ranks within it.
static void take_turn(int rank, const char* static_program) {
  for (int count = 0; count < operations_in_turn; ++count) {
    const unsigned kind = roll(30);
    if (kind == 0) run_static_program(static_program);
    kind < 10 ? operate_on_held_file(rank % 2 == 0) : operate_by_name();
    usleep(6000);
  }
}

static void sleepy_barrier(void) {
  MPI_Request barrier;
  MPI_Ibarrier(MPI_COMM_WORLD, &barrier);
  for (int done = 0; MPI_Test(&barrier, &done, MPI_STATUS_IGNORE), !done;) usleep(1000);
}

int main(int argc, char** argv) {
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  orders = argv[3];
  dice = strtoull(argv[1], NULL, 10) * 64 + rank;
  if (!freopen(order("log", rank), "w", stdout)) abort();
  uint64_t identity = describe_tree(".", false);
  struct Top top = describe_top();
  for (int round = 0; round < atoi(argv[2]); ++round) {
    while (access(order("go", round), F_OK) != 0) usleep(5000);
    const struct Top now = describe_top();
    const bool has_its_time =
        now.modified_nanoseconds == top.modified_nanoseconds || now.holds_store || top.holds_store;
    printf("round %d: order, inodes and times are %s\n", round,
           describe_tree(".", false) == identity && has_its_time ? "the same" : "different");
    for (int turn = 0; turn < turns; ++turn) {
      sleepy_barrier();
      if (turn % 2 == rank % 2) take_turn(rank, argv[4]);
    }
    sleepy_barrier();
    identity = describe_tree(".", true);
    top = describe_top();
    uint64_t neighbours;
    MPI_Sendrecv(&identity, 1, MPI_UINT64_T, rank ^ 1, 0, &neighbours, 1, MPI_UINT64_T, rank ^ 1, 0,
                 MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    printf("its neighbour sees %s\n", neighbours == identity ? "the same" : "others");
    sleepy_barrier();
    if (rank == 0) fclose(fopen(order("done", round), "w"));
  }
  return MPI_Finalize();
}
