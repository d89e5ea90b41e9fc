// The ranks read an input file through its shared pointer, before and after the moves.
#include "job.h"

int main(void) {
  begin();
  MPI_File file;
  char letters[3] = "??";
  MPI_File_open(MPI_COMM_WORLD, "input/mesh", MPI_MODE_RDONLY, MPI_INFO_NULL, &file);
  MPI_File_read_ordered(file, letters, 1, MPI_CHAR, MPI_STATUS_IGNORE);
  ready();
  idle();
  MPI_File_read_ordered(file, letters + 1, 1, MPI_CHAR, MPI_STATUS_IGNORE);
  MPI_File_close(&file);
  printf("rank %d reads %s\n", rank, letters);
  return MPI_Finalize();
}
