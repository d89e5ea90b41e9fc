// ferry sleeps in ppoll, and this one stands in for the C library's.
#pragma once

#include <poll.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static _Thread_local long naps;

int ppoll(struct pollfd* entries, nfds_t count, const struct timespec* timeout,
          const sigset_t* mask) {
  naps++;
  struct timespec left = timeout ? *timeout : (struct timespec){0};
  return (int)syscall(SYS_ppoll, entries, count, timeout ? &left : NULL, mask, 8);
}
