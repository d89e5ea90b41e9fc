// Children of rank 1 make a socket pair, listen and connect. They share their descriptors with the
// rank, and end. The rank waits for only one of them before the drain.
#include <sched.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/un.h>
#include <sys/wait.h>

#include "job.h"

static struct sockaddr_un name = {AF_UNIX};

static int peer_of(int socket) {
  struct ucred peer = {0};
  getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &peer, &(socklen_t){sizeof peer});
  return peer.pid;
}

static int run_in_child(int (*step)(void*), int* sockets, int options) {
  static char stack[1 << 16];
  const int child = clone(step, stack + sizeof stack, CLONE_VM | CLONE_FILES | SIGCHLD, sockets);
  siginfo_t end;
  if (waitid(P_PID, child, &end, WEXITED | options) != 0 || end.si_status != 0) abort();
  return child;
}

static int make_pair_and_listen(void* room) {
  int* const sockets = room;
  sockets[2] = socket(AF_UNIX, SOCK_STREAM, 0);
  return socketpair(AF_UNIX, SOCK_STREAM, 0, sockets) ||
         syscall(SYS_bind, sockets[2], &name, sizeof name) || listen(sockets[2], 1);
}

static int call(void* room) {
  int* const end = room;
  *end = socket(AF_UNIX, SOCK_STREAM, 0);
  return syscall(SYS_connect, *end, &name, sizeof name) != 0;
}

static void hold_and_ask(void) {
  snprintf(name.sun_path, sizeof name.sun_path, "%s/socket", getenv("FERRY_SCRATCH") ?: ".");
  int sockets[3], caller, later;
  const int reaped = run_in_child(make_pair_and_listen, sockets, 0);
  const int zombie = run_in_child(call, &caller, WNOWAIT);
  const int accepted = accept(sockets[2], NULL, NULL);
  ready();
  idle();
  if (call(&later) != 0) abort();
  printf("pair: %d, connection: %d %d, listener: %d\n", peer_of(sockets[0]) == reaped,
         peer_of(caller) == reaped, peer_of(accepted) == zombie, peer_of(later) == reaped);
  const int first = wait(NULL);
  printf("children: %d %d\n", first == zombie, wait(NULL));
}

int main(void) {
  begin();
  if (rank == 1) hold_and_ask();
  if (rank == 0) ready(), idle();
  return MPI_Finalize();
}
