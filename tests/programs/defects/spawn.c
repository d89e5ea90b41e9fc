// Asks for another process, which ferry must refuse by name.
#include "defect.h"

int main(int argc, char** argv) {
  (void)argc;
  begin();
  MPI_Comm children;
  MPI_Comm_get_parent(&children);
  if (children != MPI_COMM_NULL) return end();
  MPI_Comm_spawn(argv[0], MPI_ARGV_NULL, 1, MPI_INFO_NULL, 0, MPI_COMM_WORLD, &children,
                 MPI_ERRCODES_IGNORE);
  return end();
}
