// Rank 1 maps a file of its own temporary directory for reading, and removes both.
#include <sys/mman.h>

#include "job.h"
int main(int n, char** w) {
  begin();
  char directory[200], path[300];
  const char* mapped = "own";
  if (rank == 1) {
    sprintf(directory, "%s/jitXXXXXX", w[1]);
    if (!mkdtemp(directory)) abort();
    sprintf(path, "%s/tableXXXXXX", directory);
    int file = getenv("PLAIN") ? open(path, O_WRONLY | O_CREAT, 0644) : mkstemp(path);
    if (write(file, "own", 3) != 3) abort();
    close(file);
    file = open(path, O_RDONLY);
    mapped = mmap(NULL, 3, PROT_READ, MAP_SHARED, file, 0);
    close(file);
    unlink(path);
    if (!getenv("KEEP")) rmdir(directory);
  }
  ready();
  idle();
  if (rank == 1) printf("it read %.3s\n", mapped);
  return MPI_Finalize();
}
