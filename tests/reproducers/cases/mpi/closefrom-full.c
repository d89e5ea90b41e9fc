#include <sys/resource.h>

#include "job.h"

int main(void) {
  const struct rlimit limit = {1024, 1024};
  begin();
  MPI_Finalize();
  setrlimit(RLIMIT_NOFILE, &limit);
  while (open("/dev/null", O_RDONLY) >= 0) continue;
  closefrom(3);
  if (rank == 1) close(creat("ready", 0644));
  while (access("stop", F_OK) != 0) usleep(10000);
  puts("done");
}
