// One thread sends long messages, each with a descriptor on its last byte. Another is mostly
// running in a recvmsg that awaits a whole one, and goes on if that returns short.
#include <pthread.h>
#include <sys/socket.h>

#include "job.h"

enum { length = 16 << 20 };
struct Rights {
  struct cmsghdr header;
  int descriptor;
};
static int ends[2];
static long sent, received;
static _Atomic int is_over;

static void* send_all(void* unused) {
  static char bytes[length];
  struct Rights rights = {{CMSG_LEN(sizeof(int)), SOL_SOCKET, SCM_RIGHTS}, open("/dev/null", 0)};
  struct iovec last = {bytes, 1};
  for (; !is_over; sent++) {
    if (send(ends[0], bytes, length - 1, 0) != length - 1) abort();
    sendmsg(ends[0], &(struct msghdr){NULL, 0, &last, 1, &rights, sizeof rights}, 0);
  }
  shutdown(ends[0], SHUT_WR);
  return NULL;
}

static void* receive_all(void* unused) {
  static char bytes[length];
  for (long done = 0, count = 1; count > 0; done = (done + count) % length) {
    struct Rights rights;
    struct iovec rest = {bytes, length - done};
    struct msghdr message = {NULL, 0, &rest, 1, &rights, sizeof rights};
    count = recvmsg(ends[1], &message, MSG_WAITALL);
    if (count > 0 && message.msg_controllen > 0) received += close(rights.descriptor) == 0;
  }
  return NULL;
}

int main(void) {
  begin();
  pthread_t sender, receiver;
  if (socketpair(AF_UNIX, SOCK_STREAM, 0, ends) != 0) abort();
  pthread_create(&receiver, NULL, receive_all, NULL);
  pthread_create(&sender, NULL, send_all, NULL);
  ready();
  idle();
  is_over = 1;
  pthread_join(sender, NULL), pthread_join(receiver, NULL);
  printf("%ld descriptors are lost\n", sent - received);
  return MPI_Finalize();
}
