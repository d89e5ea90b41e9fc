#include <sys/epoll.h>

#include "job.h"

int main(void) {
  int pipes[8][2];
  struct epoll_event events[8];
  char order[] = "52706143", found[9] = "";
  begin();
  int epoll = epoll_create1(0);
  for (int i = 0; i < 8; i++) {
    if (pipe(pipes[i]) != 0) return 1;
    epoll_ctl(epoll, EPOLL_CTL_ADD, pipes[i][0], &(struct epoll_event){EPOLLIN, {.u32 = i}});
  }
  for (int i = 0; i < 8; i++)
    if (write(pipes[order[i] - '0'][1], "x", 1) != 1) return 1;
  ready();
  idle();
  int count = epoll_wait(epoll, events, 8, 0);
  for (int i = 0; i < count; i++) found[i] = '0' + events[i].data.u32;
  printf("rank %d gets %s\n", rank, found);
  return MPI_Finalize();
}
