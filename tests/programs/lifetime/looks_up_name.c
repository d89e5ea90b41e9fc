// Looks for a service that nobody has published, as a model does that can also run uncoupled.
#include <mpi.h>
#include <stdio.h>

int main(int argc, char** argv) {
  char port[MPI_MAX_PORT_NAME];
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
  puts(MPI_Lookup_name("coupler", MPI_INFO_NULL, port) == MPI_SUCCESS ? "found" : "not found");
  return MPI_Finalize();
}
