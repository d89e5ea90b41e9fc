// Rank 1 maps a file for reading, or with an argument keeps it open. It reads it after the drain.
#include <sys/mman.h>

#include "job.h"

int main(int count, char** arguments) {
  begin();
  const int file = rank == 1 ? open("disk/table", O_RDONLY) : -1;
  const char* const mapped = count > 1 ? NULL : mmap(NULL, 3, PROT_READ, MAP_SHARED, file, 0);
  if (mapped != NULL) close(file);
  if (rank == 1 && mapped == NULL) unlink("disk/table");
  ready();
  idle();
  char text[4] = "";
  if (rank == 1 && mapped == NULL && pread(file, text, 3, 0) != 3) abort();
  if (rank == 1) printf("it read %.3s\n", mapped ?: text);
  return MPI_Finalize();
}
