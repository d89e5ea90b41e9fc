// Calls that wait for a time are not cut short by a move, and do not start over at each move.
#include <linux/futex.h>
#include <poll.h>
#include <semaphore.h>
#include <sys/epoll.h>
#include <sys/select.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include "state.h"

static const struct timespec second = {1, 0};
static struct timespec in_a_second[2];
static struct epoll_event event;
static sigset_t never_sent;
static sem_t semaphore;
static int set, sockets[2], word;
static atomic_int finished;

static void* time_out(void* which) {
  const double start = seconds_on(CLOCK_MONOTONIC);
  const struct timespec* deadline = NULL;
  switch ((intptr_t)which) {
      // clang-format off
    case 0: CHECK(nanosleep(&second, NULL) == 0); break;
    case 1: CHECK(syscall(SYS_nanosleep, &second, NULL) == 0); break;
    case 2: CHECK(sleep(1) == 0); break;
    case 3: CHECK(poll(NULL, 0, 1000) == 0); break;
    case 4: CHECK(ppoll(NULL, 0, &second, &never_sent) == 0); break;
    case 5: CHECK(select(0, NULL, NULL, NULL, &(struct timeval){1, 0}) == 0); break;
    case 6: CHECK(pselect(0, NULL, NULL, NULL, &second, &never_sent) == 0); break;
    case 7: CHECK(epoll_wait(set, &event, 1, 1000) == 0); break;
    case 8: CHECK(epoll_pwait(set, &event, 1, 1000, &never_sent) == 0); break;
    case 9: CHECK(sigtimedwait(&never_sent, NULL, &second) < 0 && errno == EAGAIN); break;
    case 10: CHECK(recv(sockets[0], &word, 1, 0) < 0 && errno == EAGAIN); break;
    case 11: CHECK(syscall(SYS_futex, &word, FUTEX_WAIT, 0, &second) && errno == ETIMEDOUT); break;
    // clang-format on
    case 12:
      deadline = &in_a_second[CLOCK_MONOTONIC];
      CHECK(clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, deadline, NULL) == 0);
      break;
    default:
      deadline = &in_a_second[CLOCK_REALTIME];
      CHECK(sem_timedwait(&semaphore, deadline) < 0 && errno == ETIMEDOUT);
  }
  const double due = deadline ? (double)deadline->tv_sec : start + 0.98;
  CHECK(seconds_on(deadline ? deadline - in_a_second : CLOCK_MONOTONIC) >= due);
  finished |= 1 << (intptr_t)which;
  return NULL;
}

int main(void) {
  enum { calls = 14, all = (1 << calls) - 1 };
  never_sent = block_signal(SIGUSR1);
  begin();
  set = epoll_create1(0);
  CHECK(sem_init(&semaphore, 0, 0) == 0 && socketpair(AF_UNIX, SOCK_STREAM, 0, sockets) == 0);
  CHECK(setsockopt(sockets[0], SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){1, 0}, 16) == 0);
  for (int i = 0; i < COUNT(in_a_second); i++) in_a_second[i].tv_sec = (time_t)seconds_on(i) + 2;
  for (intptr_t i = 0; i < calls; i++) start_thread(time_out, (void*)i);
  for (const double end = seconds_on(CLOCK_REALTIME) + 30; finished != all; be_moved()) {
    if (seconds_on(CLOCK_REALTIME) < end) continue;
    fprintf(stderr, "call %d never timed out\n", __builtin_ctz(~finished));
    return 1;
  }
  return pass();
}
