// A tool that uses the calls which ferry carries out itself in a rank.
#include <mpi.h>
#include <stdio.h>

int main(void) {
  int ranks, *memory, value = 7, got = 0;
  char buffer[1024];
  MPI_Win window;
  MPI_Init(NULL, NULL);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  MPI_Win_allocate_shared(sizeof value, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &memory, &window);
  MPI_Win_fence(0, window);
  MPI_Put(&value, 1, MPI_INT, 0, 0, 1, MPI_INT, window);
  MPI_Win_fence(0, window);
  MPI_Buffer_attach(buffer, sizeof buffer);
  MPI_Bsend(memory, 1, MPI_INT, 0, 0, MPI_COMM_WORLD);
  MPI_Recv(&got, 1, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  MPI_Allreduce(MPI_IN_PLACE, &got, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  MPI_Win_free(&window);
  printf("%d of %d\n", got, ranks);
  return MPI_Finalize();
}
