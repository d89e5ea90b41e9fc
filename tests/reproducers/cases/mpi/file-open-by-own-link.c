// Each rank works in a directory of its own, and opens the common input under the given name.
#include "job.h"

int main(int count, char** arguments) {
  begin();
  char directory[32];
  snprintf(directory, sizeof directory, "rank%d", rank);
  if (count != 2 || chdir(directory) != 0) return 2;
  MPI_File file;
  char letter = '?';
  MPI_File_open(MPI_COMM_WORLD, arguments[1], MPI_MODE_RDONLY, MPI_INFO_NULL, &file);
  MPI_File_read_at_all(file, rank, &letter, 1, MPI_CHAR, MPI_STATUS_IGNORE);
  MPI_File_close(&file);
  printf("rank %d reads %c\n", rank, letter);
  return MPI_Finalize();
}
