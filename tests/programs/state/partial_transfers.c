// A blocking transfer that is half done goes on to its end. Without signals it is never short.
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/uio.h>

#include "state.h"

enum { bytes = 1 << 20 };

static char sent[bytes];
static int plain[2], gathered[2], sockets[2], messages[2], replies[2];

static void* write_all(void* unused) {
  CHECK(write(plain[1], sent, bytes) == bytes);
  return unused;
}

static void* gather_all(void* unused) {
  const struct iovec parts[] = {{sent, 100}, {sent + 100, bytes - 100}};
  CHECK(writev(gathered[1], parts, COUNT(parts)) == bytes);
  return unused;
}

static void* receive_all(void* unused) {
  char text[9] = "";
  CHECK(recv(sockets[0], text, 8, MSG_WAITALL) == 8 && strcmp(text, "halfhalf") == 0);
  return unused;
}

static void* send_message(void* unused) {
  struct iovec parts[] = {{sent, 100}, {sent + 100, bytes - 100}};
  const struct msghdr message = {.msg_iov = parts, .msg_iovlen = COUNT(parts)};
  CHECK(sendmsg(messages[1], &message, 0) == bytes);
  return unused;
}

static void* receive_message(void* unused) {
  char text[9] = "";
  struct iovec parts[] = {{text, 2}, {text + 2, 6}};
  struct msghdr message = {.msg_iov = parts, .msg_iovlen = COUNT(parts)};
  CHECK(recvmsg(replies[0], &message, MSG_WAITALL) == 8 && strcmp(text, "halfhalf") == 0);
  return unused;
}

static bool has_unread(int descriptor) {
  int unread;
  return ioctl(descriptor, FIONREAD, &unread) == 0 && unread > 0;
}

static void check_arrival(int descriptor) {
  static char received[bytes];
  CHECK(fread(received, 1, bytes, fdopen(descriptor, "r")) == bytes);
  CHECK(is_filled(received, bytes, 1));
}

int main(void) {
  begin();
  fill(sent, bytes, 1);
  CHECK(pipe(plain) == 0 && pipe(gathered) == 0);
  CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, sockets) == 0 && writes(sockets[1], "half"));
  CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, replies) == 0 && writes(replies[1], "half"));
  CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, messages) == 0);
  const pthread_t threads[] = {start_thread(write_all, NULL), start_thread(gather_all, NULL),
                               start_thread(receive_all, NULL), start_thread(send_message, NULL),
                               start_thread(receive_message, NULL)};
  AWAIT(has_unread(plain[0]) && has_unread(gathered[0]) && !has_unread(sockets[0]));
  AWAIT(has_unread(messages[0]) && !has_unread(replies[0]));
  be_moved();

  CHECK(writes(sockets[1], "half"));
  CHECK(writes(replies[1], "half"));
  check_arrival(messages[0]);
  check_arrival(plain[0]);
  check_arrival(gathered[0]);
  for (int i = 0; i < COUNT(threads); i++) join(threads[i]);
  return pass();
}
