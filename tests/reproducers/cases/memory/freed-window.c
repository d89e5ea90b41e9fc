// freed-window MIB: the rank has that much shared memory for a while, and then writes a larger
// file.
#include <sys/mman.h>

#include "../job.h"

int main(int argc, char** argv) {
  const size_t size = atol(argv[1]) << 20;
  begin();
  char* memory = mmap(NULL, size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  memset(memory, 1, size);
  const int file = open("results", O_WRONLY | O_CREAT, 0600);
  for (int count = 0; count < 2; count++) {
    if (write(file, memory, size) < 0 || fsync(file) != 0) exit(3);
  }
  close(file);
  unlink("results");
  ready();
  while (access("free", F_OK) != 0) usleep(10000);
  munmap(memory, size);
  close(open("freed", O_WRONLY | O_CREAT, 0600));
  idle();
  puts("done");
  return MPI_Finalize();
}
