// Rank 1 uses 220 MiB. A helper of it takes 200 MiB more, and is killed at once. The argument gives
// the helper's advice about huge pages.
#include <signal.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include "job.h"

static void take(size_t mebibytes, int advice) {
  char* const memory =
      mmap(NULL, mebibytes << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  madvise(memory, mebibytes << 20, advice);
  for (size_t at = 0; at < mebibytes << 20; at += 4096) memory[at] = 1;
}

int main(int count, char** arguments) {
  if (count > 2) {
    take(200, strcmp(arguments[1], "huge") == 0 ? MADV_HUGEPAGE : MADV_NOHUGEPAGE);
    raise(SIGKILL);
  }
  begin();
  if (rank == 1) take(220, MADV_NORMAL);
  if (rank == 1 && vfork() == 0) _exit(execl("./program", "program", arguments[1], "helper", NULL));
  wait(NULL);
  ready();
  idle();
  printf("rank %d is done\n", rank);
  return MPI_Finalize();
}
