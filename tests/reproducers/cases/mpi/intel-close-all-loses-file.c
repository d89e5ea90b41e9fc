// After MPI_Finalize each rank closes all descriptors and opens files, which it writes at the end.
// A child has the old ones open until the files are there.
#include <signal.h>
#include <sys/wait.h>

#include "job.h"

enum { files = 8 };

int main(void) {
  char name[32];
  int results[files], written = 0;
  begin();
  MPI_Finalize();
  const pid_t child = fork();
  while (child == 0) pause();
  closefrom(3);
  for (int i = 0; i < files; i++) {
    sprintf(name, "result.%d.%d", rank, i);
    results[i] = creat(name, 0644);
  }
  kill(child, SIGKILL);
  wait(NULL);
  sprintf(name, "opened%d", rank);
  mkdir(name, 0777);
  while (access("stop", F_OK) != 0) usleep(10000);
  for (int i = 0; i < files; i++) written += write(results[i], "42\n", 3) == 3;
  printf("%d files\n", written);
}
