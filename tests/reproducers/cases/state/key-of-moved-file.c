#include <sys/ipc.h>

#include "job.h"

int main(void) {
  begin();
  char path[4096];
  snprintf(path, sizeof path, "%s/key", getenv("FERRY_SCRATCH") ?: ".");
  close(creat(path, 0600));
  const key_t key = ftok(path, 'k');
  ready();
  idle();
  puts(key != -1 && ftok(path, 'k') == key ? "same" : "another key");
  return MPI_Finalize();
}
