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
  if (getenv("BY_RECVMMSG"))
    recvmmsg(ends[1], &message, 1, MSG_WAITALL, NULL);
  else
    message.msg_len = recvmsg(ends[1], &message.msg_hdr, MSG_WAITALL);
  printf("rank %d: %u bytes and %d descriptors\n", rank, message.msg_len,
         message.msg_hdr.msg_controllen > 0);
  return NULL;
}

int main(void) {
  begin();
  pthread_t thread;
  if (socketpair(AF_UNIX, SOCK_STREAM, 0, ends) != 0 || send(ends[0], "a", 1, 0) != 1) abort();
  pthread_create(&thread, NULL, receive, NULL);
  usleep(200000);
  ready();
  idle();
  struct Rights rights = {{CMSG_LEN(sizeof(int)), SOL_SOCKET, SCM_RIGHTS}, 2};
  sendmsg(ends[0], &(struct msghdr){NULL, 0, &(struct iovec){"b", 1}, 1, &rights, sizeof rights},
          0);
  pthread_join(thread, NULL);
  return MPI_Finalize();
}
