// Repeats reductions of several lengths until the file `stop` exists. Those that reach the MPI
// library once all orders are learnt must reach it ever after, and no others. It needs
// count_collectives.c to be preloaded.
#include <dlfcn.h>
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

enum { lengths = 3, count_max = 1 << 17, warm_rounds = 60 };
static const int counts[lengths] = {300, 20001, count_max};
static double reals[count_max];
static int integers[count_max], rank, size;

// Gives a bit for each call that has reached the library.
static int run_round(void) {
  const volatile long* const counted = dlsym(RTLD_DEFAULT, "collectives_counted");
  int reached = 0;
  for (int length = 0; length < lengths; length++) {
    for (int i = 0; i < counts[length]; i++) reals[i] = integers[i] = i + rank;
    long before = *counted;
    MPI_Allreduce(MPI_IN_PLACE, reals, counts[length], MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
    reached = reached << 1 | (*counted != before);
    before = *counted;
    MPI_Allreduce(MPI_IN_PLACE, integers, counts[length], MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    reached = reached << 1 | (*counted != before);
    for (int i = 0; i < counts[length]; i++) {
      const int sum = i * size + size * (size - 1) / 2;
      if (reals[i] != sum || integers[i] != sum) MPI_Abort(MPI_COMM_WORLD, 2);
    }
  }
  return reached;
}

int main(void) {
  MPI_Init(NULL, NULL);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  int expected = 0;
  for (int round = 0; round < warm_rounds; round++) expected = run_round();
  for (int round = 0, stops = 0; !stops; round++) {
    const int reached = run_round();
    if (reached != expected) {
      fprintf(stderr, "the library had calls %#x, and now has %#x\n", expected, reached);
      MPI_Abort(MPI_COMM_WORLD, 3);
    }
    // A new roster is made within so many rounds of a move.
    if (rank == 0 && round % 10 == 0) printf("round %d\n", round);
    stops = rank == 0 && access("stop", F_OK) == 0;
    MPI_Bcast(&stops, 1, MPI_INT, 0, MPI_COMM_WORLD);
  }
  if (rank == 0) puts("ok");
  return MPI_Finalize();
}
