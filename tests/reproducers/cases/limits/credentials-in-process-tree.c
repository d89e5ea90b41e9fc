// The child connects to its parent, and passes it one end of a pair of its own.
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/un.h>
#include <sys/wait.h>

#include "job.h"

static int peer_of(int socket) {
  struct ucred peer = {0};
  getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &peer, &(socklen_t){sizeof peer});
  return peer.pid;
}

static void run_child(const struct sockaddr_un* name) {
  int pair[2];
  const int link = socket(AF_UNIX, SOCK_STREAM, 0);
  if (socketpair(AF_UNIX, SOCK_STREAM, 0, pair) != 0 ||
      connect(link, (void*)name, sizeof *name) != 0 || write(link, pair, sizeof *pair) < 0 ||
      read(link, pair, 1) != 0)
    abort();
  printf("child: %s\n",
         peer_of(link) == getppid() && peer_of(pair[1]) == getpid() ? "the same" : "different");
  _exit(0);
}

int main(void) {
  begin();
  struct sockaddr_un name = {AF_UNIX};
  snprintf(name.sun_path, sizeof name.sun_path, "%s/socket", getenv("FERRY_SCRATCH") ?: ".");
  int child = 0, link = -1, end = -1;
  if (rank == 1) {
    const int listener = socket(AF_UNIX, SOCK_STREAM, 0);
    if (bind(listener, (void*)&name, sizeof name) != 0 || listen(listener, 1) != 0) abort();
    if ((child = fork()) == 0) run_child(&name);
    if ((link = accept(listener, NULL, NULL)) < 0 || read(link, &end, sizeof end) < 0) abort();
    const int pidfd = syscall(SYS_pidfd_open, child, 0);
    end = syscall(SYS_pidfd_getfd, pidfd, end, 0);
    close(pidfd);
  }
  ready();
  idle();
  if (rank != 1) return MPI_Finalize();
  printf("parent: %s\n",
         peer_of(link) == child && peer_of(end) == child ? "the same" : "different");
  shutdown(link, SHUT_WR);
  wait(NULL);
  return MPI_Finalize();
}
