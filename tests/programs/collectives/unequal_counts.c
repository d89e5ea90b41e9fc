// unequal_counts: each collective that only moves data, with records on one side and their integers
// on the other. It prints the calls that give wrong data.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { allgather, iallgather, alltoall, ialltoall, gather, scatter, kinds };
enum { fields_max = 1 << 17 };
static const char* const names[] = {"Allgather", "Iallgather", "Alltoall",
                                    "Ialltoall", "Gather",     "Scatter"};
static int rank, size, *in, *out;

typedef struct {
  int count;
  MPI_Datatype type;
} Side;

static void call(int kind, Side from, Side to) {
#define BUFFERS in, from.count, from.type, out, to.count, to.type
  MPI_Request request = MPI_REQUEST_NULL;
  if (kind == allgather) MPI_Allgather(BUFFERS, MPI_COMM_WORLD);
  if (kind == iallgather) MPI_Iallgather(BUFFERS, MPI_COMM_WORLD, &request);
  if (kind == alltoall) MPI_Alltoall(BUFFERS, MPI_COMM_WORLD);
  if (kind == ialltoall) MPI_Ialltoall(BUFFERS, MPI_COMM_WORLD, &request);
  if (kind == gather) MPI_Gather(BUFFERS, 0, MPI_COMM_WORLD);
  if (kind == scatter) MPI_Scatter(BUFFERS, 0, MPI_COMM_WORLD);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
}

static int is_right(int kind, int fields) {
  const int blocks = kind == scatter ? 1 : kind == gather && rank != 0 ? 0 : size;
  const int is_personal = kind == alltoall || kind == ialltoall || kind == scatter;
  for (int i = 0; i < blocks * fields; i++) {
    if (out[i] != 1 + i / fields + size * (is_personal * rank * fields + i % fields)) return 0;
  }
  return 1;
}

int main(void) {
  MPI_Init(NULL, NULL);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  in = malloc(size * fields_max * sizeof *in);
  out = malloc(size * fields_max * sizeof *out);
  for (int i = 0; i < size * fields_max; i++) in[i] = 1 + rank + size * i;
  for (int fields = 2; fields <= fields_max; fields *= 4) {
    Side sides[] = {{fields, MPI_INT}, {1}};
    MPI_Type_contiguous(fields, MPI_INT, &sides[1].type);
    MPI_Type_commit(&sides[1].type);
    for (int trial = 0; trial < 2 * kinds; trial++) {
      memset(out, 0, size * fields * sizeof *out);
      call(trial / 2, sides[trial % 2], sides[1 - trial % 2]);
      if (!is_right(trial / 2, fields)) printf("%s of %d is wrong\n", names[trial / 2], fields);
    }
    MPI_Type_free(&sides[1].type);
  }
  if (rank == 0) puts("done");
  return MPI_Finalize();
}
