// strided-memory send|put: moves every other double of a 512 MiB array from rank 0 to rank 1.
#include "job.h"

enum { count = 32 << 20 };

int main(int argc, char** argv) {
  begin();
  const char* way = argv[argc - 1];
  double* array;
  MPI_Win window;
  MPI_Win_allocate(2 * sizeof(double) * count, sizeof(double), MPI_INFO_NULL, MPI_COMM_WORLD,
                   &array, &window);
  for (long i = 0; i < 2 * count; i++) array[i] = rank == 0 ? i : -1;
  MPI_Datatype strided;
  MPI_Type_vector(count, 1, 2, MPI_DOUBLE, &strided);
  MPI_Type_commit(&strided);

  long before = own_mebibytes("VmHWM:"), wrong = 0;
  MPI_Win_fence(0, window);
  if (!strcmp(way, "put")) {
    if (rank == 0) MPI_Put(array, 1, strided, 1, 0, 1, strided, window);
  } else if (rank == 0) {
    MPI_Send(array, 1, strided, 1, 0, MPI_COMM_WORLD);
  } else {
    MPI_Recv(array, 1, strided, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  }
  MPI_Win_fence(0, window);
  long extra = own_mebibytes("VmHWM:") - before;

  for (long i = 0; rank == 1 && i < 2 * count; i++) wrong += array[i] != (i % 2 ? -1 : i);
  if (wrong) printf("%s: %ld wrong values\n", way, wrong);
  if (extra < 64)
    printf("%s: rank %d needs under 64 MiB more\n", way, rank);
  else
    printf("%s: rank %d needs %ld MiB more\n", way, rank, extra);
  MPI_Win_free(&window);
  return MPI_Finalize();
}
