// Calls that wait for an event wait on through a move, with no EINTR, and still get the event.
#include <poll.h>
#include <semaphore.h>
#include <sys/epoll.h>
#include <sys/file.h>
#include <sys/select.h>

#include "state.h"

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t condition = PTHREAD_COND_INITIALIZER;
static sem_t semaphore;
static sigset_t awaited, unblocked;
static int set, consumed[2], watched[2], locked, probe;
static atomic_bool released;

static void ignore(int number) {
  (void)number;
}

static bool waits_for_condition(void) {
  pthread_mutex_lock(&mutex);
  while (!released) pthread_cond_wait(&condition, &mutex);
  return pthread_mutex_unlock(&mutex) == 0;
}

static bool selects(void) {
  fd_set readable;
  FD_ZERO(&readable);
  FD_SET(watched[0], &readable);
  return select(watched[0] + 1, &readable, NULL, NULL, NULL) == 1;
}

// The mask that sigsuspend() lends the thread must be gone again afterwards.
static bool suspends(void) {
  sigset_t mask;
  CHECK(sigsuspend(&unblocked) < 0 && errno == EINTR);
  return pthread_sigmask(SIG_BLOCK, NULL, &mask) == 0 && sigismember(&mask, SIGUSR2);
}

static void* block(void* which) {
  switch ((intptr_t)which) {
      // clang-format off
    case 0: CHECK(suspends()); break;
    case 1: CHECK(sigwaitinfo(&awaited, NULL) == SIGUSR1); break;
    case 2: CHECK(reads(consumed[0], "go")); break;
    case 3: CHECK(poll(&(struct pollfd){watched[0], POLLIN}, 1, -1) == 1); break;
    case 4: CHECK(epoll_wait(set, &(struct epoll_event){}, 1, -1) == 1); break;
    case 5: CHECK(selects()); break;
    case 6: CHECK(sem_wait(&semaphore) == 0); break;
    case 7: CHECK(flock(probe, LOCK_EX) == 0); break;
    default: CHECK(waits_for_condition());
      // clang-format on
  }
  CHECK(released);
  return NULL;
}

static void set_up(void) {
  signal(SIGUSR2, ignore);
  set = epoll_create1(0);
  locked = create_file("lock", "");
  probe = open("lock", O_RDWR);
  CHECK(pipe(consumed) == 0 && pipe(watched) == 0 && sem_init(&semaphore, 0, 0) == 0);
  CHECK(epoll_ctl(set, EPOLL_CTL_ADD, watched[0], &(struct epoll_event){EPOLLIN}) == 0);
  CHECK(flock(locked, LOCK_EX) == 0);
}

static void release(const pthread_t* threads) {
  pthread_mutex_lock(&mutex);
  released = true;
  pthread_mutex_unlock(&mutex);
  CHECK(pthread_cond_signal(&condition) == 0 && sem_post(&semaphore) == 0);
  CHECK(pthread_kill(threads[0], SIGUSR2) == 0 && pthread_kill(threads[1], SIGUSR1) == 0);
  CHECK(writes(consumed[1], "go") && writes(watched[1], "go") && close(locked) == 0);
}

int main(void) {
  unblocked = awaited = block_signal(SIGUSR1);
  block_signal(SIGUSR2);
  begin();
  set_up();
  pthread_t threads[9];
  for (intptr_t i = 0; i < COUNT(threads); i++) threads[i] = start_thread(block, (void*)i);
  be_moved();

  release(threads);
  for (int i = 0; i < COUNT(threads); i++) join(threads[i]);
  return pass();
}
