// After the moves, the ranks read an input file. They never use its shared pointer.
#include "job.h"

int main(int count, char** arguments) {
  begin();
  ready();
  idle();
  MPI_File file;
  char letter = '?';
  MPI_File_open(MPI_COMM_WORLD, arguments[1], MPI_MODE_RDONLY, MPI_INFO_NULL, &file);
  MPI_File_read_at_all(file, rank, &letter, 1, MPI_CHAR, MPI_STATUS_IGNORE);
  MPI_File_close(&file);
  printf("rank %d reads %c\n", rank, letter);
  return MPI_Finalize();
}
