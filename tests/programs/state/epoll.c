// An epoll set keeps its members and their data: level-triggered, one-shot, and another set.
#include <sys/epoll.h>
#include <sys/eventfd.h>

#include "state.h"

enum { level = 1, spent = 2, edge = 4, nested = 8 };

static int watch(int set, int descriptor, uint32_t events, uint64_t bit) {
  struct epoll_event event = {EPOLLIN | events, {.u64 = bit << 40}};
  CHECK(epoll_ctl(set, EPOLL_CTL_ADD, descriptor, &event) == 0);
  return descriptor;
}

static uint64_t ready(int set) {
  struct epoll_event events[8];
  uint64_t bits = 0;
  for (int i = epoll_wait(set, events, COUNT(events), 0); i-- > 0;) bits |= events[i].data.u64;
  return bits >> 40;
}

int main(void) {
  begin();
  const int set = epoll_create1(0);
  const int inner = watch(set, epoll_create1(0), 0, nested);
  const int inner_member = watch(inner, eventfd(0, 0), 0, level);
  const int edged = watch(set, eventfd(0, 0), EPOLLET, edge);
  watch(set, eventfd(1, 0), 0, level);
  watch(set, eventfd(1, 0), EPOLLONESHOT, spent);
  CHECK(ready(set) == (level | spent));
  be_moved();

  CHECK(ready(set) == level);
  CHECK(eventfd_write(edged, 1) == 0 && eventfd_write(inner_member, 1) == 0);
  CHECK(ready(set) == (level | edge | nested) && ready(set) == (level | nested));
  CHECK(epoll_ctl(set, EPOLL_CTL_DEL, inner, NULL) == 0 && ready(set) == level);
  return pass();
}
