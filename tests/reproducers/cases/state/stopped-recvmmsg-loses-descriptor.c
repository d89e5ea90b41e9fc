// A thread waits in recvmmsg for the second of two bytes, with which a descriptor comes.
#include <poll.h>
#include <pthread.h>
#include <sys/socket.h>

#include "job.h"

struct Rights {
  struct cmsghdr header;
  int descriptor;
};
static int ends[2];

static void* receive(void* unused) {
  struct Rights rights;
  struct iovec bytes = {(char[2]){0}, 2};
  struct mmsghdr message = {{NULL, 0, &bytes, 1, &rights, sizeof rights}};
  recvmmsg(ends[1], &message, 1, MSG_WAITALL, NULL);
  printf("%u bytes and %d descriptors\n", message.msg_len, message.msg_hdr.msg_controllen > 0);
  return NULL;
}

int main(void) {
  begin();
  pthread_t thread;
  if (socketpair(AF_UNIX, SOCK_STREAM, 0, ends) != 0 || send(ends[0], "a", 1, 0) != 1) abort();
  pthread_create(&thread, NULL, receive, NULL);
  while (poll(&(struct pollfd){ends[1], POLLIN}, 1, 0) == 1) usleep(1000);
  ready();
  idle();
  struct Rights rights = {{CMSG_LEN(sizeof(int)), SOL_SOCKET, SCM_RIGHTS}, 2};
  struct iovec byte = {"b", 1};
  sendmsg(ends[0], &(struct msghdr){NULL, 0, &byte, 1, &rights, sizeof rights}, 0);
  pthread_join(thread, NULL);
  return MPI_Finalize();
}
