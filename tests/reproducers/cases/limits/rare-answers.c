// Rank 1 asks one question before the drain and after it. The argument chooses the question.
#include <sys/socket.h>

#include "job.h"

static int files[2];

static void prepare(char question) {
  if (question == 'c') socketpair(AF_UNIX, SOCK_STREAM, 0, files);
  if (question != 'f') return;
  files[0] = open("data", O_RDWR | O_CREAT | O_NOFOLLOW, 0644);
  unlink("data");
}

static int ask(char question) {
  struct ucred peer = {0};
  if (question == 'f') return fcntl(files[0], F_GETFL);
  getsockopt(files[0], SOL_SOCKET, SO_PEERCRED, &peer, &(socklen_t){sizeof peer});
  return peer.pid;
}

int main(int count, char** arguments) {
  begin();
  if (rank == 1) prepare(*arguments[1]);
  const int before = rank == 1 ? ask(*arguments[1]) : 0;
  ready();
  idle();
  if (rank == 1) puts(ask(*arguments[1]) == before ? "the same" : "different");
  return MPI_Finalize();
}
