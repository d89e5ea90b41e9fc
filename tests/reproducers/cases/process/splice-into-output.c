// Has a child that prints a line when the file `go` appears, and then waits in splice() from a
// socket into the rank's standard error. The kernel keeps that pipe locked meanwhile.
#include <sys/socket.h>
#include <sys/wait.h>

#include "job.h"

int main(void) {
  begin();
  int input[2];
  if (socketpair(AF_UNIX, SOCK_STREAM, 0, input) != 0) return 1;
  if (rank == 1 && fork() == 0) {
    close(input[1]);
    while (access("go", F_OK) != 0) usleep(10000);
    dprintf(STDERR_FILENO, "waiting\n");
    _exit(splice(input[0], NULL, STDERR_FILENO, NULL, 1, 0) != 0);
  }
  ready();
  idle();
  close(input[1]);
  wait(NULL);
  return MPI_Finalize();
}
