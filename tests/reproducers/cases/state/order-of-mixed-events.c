// Eleven files become ready in a fixed order. Their watches are level-triggered, edge-triggered and
// one-shot in turn. Two level-triggered ones have the same data, and one is of a signalfd.
#include <signal.h>
#include <sys/epoll.h>
#include <sys/signalfd.h>
#include <sys/socket.h>

#include "job.h"

int main(void) {
  enum { count = 11, twin = 9, of_signal = 10 };
  const unsigned kinds[] = {0, EPOLLET, EPOLLONESHOT};
  const int order[count] = {5, 8, of_signal, 7, 6, 0, 1, 4, twin, 3, 2};
  const char* const names = "abcdefghiak";
  int ends[count][2];
  sigset_t blocked;
  sigemptyset(&blocked), sigaddset(&blocked, SIGUSR2), sigprocmask(SIG_BLOCK, &blocked, NULL);
  begin();
  const int epoll = epoll_create1(0);
  for (int i = 0; i < count; i++) {
    if (i % 2 ? pipe(ends[i]) : socketpair(AF_UNIX, SOCK_STREAM, 0, ends[i])) return 1;
    if (i == of_signal) ends[i][0] = signalfd(-1, &blocked, 0);
    const unsigned kind = i == of_signal ? 0 : kinds[i % 3];
    epoll_ctl(epoll, EPOLL_CTL_ADD, ends[i][0],
              &(struct epoll_event){EPOLLIN | kind, {.u32 = names[i]}});
  }
  for (int place = 0; place < count; place++) {
    const int i = order[place];
    if (i == of_signal ? kill(getpid(), SIGUSR2) : write(ends[i][1], "x", 1) != 1) return 1;
  }
  ready();
  idle();
  for (int turn = 0; turn < 2; turn++) {
    struct epoll_event events[count];
    char found[count + 1] = "";
    for (int i = epoll_wait(epoll, events, count, 0); i-- > 0;) found[i] = events[i].data.u32;
    printf("rank %d gets %s\n", rank, found);
  }
  return MPI_Finalize();
}
