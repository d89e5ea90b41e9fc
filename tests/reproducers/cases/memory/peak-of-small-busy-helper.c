// Rank 1 has 220 MiB. It runs a helper that never has more than 1 MiB of data, but takes and frees
// that often.
#include <sys/mman.h>

#include "job.h"

int main(int argc, char** argv) {
  if (!strcmp(argv[1], "helper")) {
    for (int i = 0; i < atoi(argv[2]); i++) {
      char* room = mmap(NULL, 1 << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
      munmap(memset(room, 1, 1 << 20), 1 << 20);
    }
    return 0;
  }
  begin();
  if (rank == 1) {
    char command[64];
    rewrite(220);
    snprintf(command, sizeof command, "./program helper %s", argv[1]);
    if (system(command) != 0) return 1;
  }
  sleep(2);
  ready();
  idle();
  printf("rank %d is done\n", rank);
  MPI_Finalize();
}
