// Blocked signals stay pending: once each, in order, with their values, for the same receiver.
#include <sys/signalfd.h>

#include "state.h"

enum { queued = 50 };

static sigset_t for_thread;
static atomic_bool moved;

static bool takes(const sigset_t* set) {
  return sigtimedwait(set, NULL, &(struct timespec){}) > 0;
}

static void* receive(void* unused) {
  AWAIT(moved);
  CHECK(takes(&for_thread) && !takes(&for_thread));
  return unused;
}

static void check_queue(int descriptor) {
  struct signalfd_siginfo info;
  for (int i = 0; i < queued; i++) {
    CHECK(read(descriptor, &info, sizeof info) == sizeof info);
    CHECK(info.ssi_int == i && info.ssi_code == SI_QUEUE && info.ssi_pid == (uint32_t)getpid());
  }
  CHECK(read(descriptor, &info, sizeof info) < 0 && errno == EAGAIN);
}

int main(void) {
  const sigset_t for_process = block_signal(SIGUSR1);
  const sigset_t real_time = block_signal(SIGRTMIN);
  for_thread = block_signal(SIGUSR2);
  begin();
  const int descriptor = signalfd(-1, &real_time, SFD_NONBLOCK);
  const pthread_t thread = start_thread(receive, NULL);
  CHECK(kill(getpid(), SIGUSR1) == 0 && pthread_kill(thread, SIGUSR2) == 0);
  for (int i = 0; i < queued; i++) CHECK(sigqueue(getpid(), SIGRTMIN, (union sigval){i}) == 0);
  be_moved();

  check_queue(descriptor);
  CHECK(takes(&for_process) && !takes(&for_process) && !takes(&for_thread));
  moved = true;
  join(thread);
  return pass();
}
