// A signal handler that has interrupted the vDSO is never moved: it would return into the middle of
// another kernel's code.
#include <sys/auxv.h>
#include <ucontext.h>

#include "state.h"

static atomic_bool stop, handler_was_moved;
static atomic_int handlers_in_vdso;
static timer_t timer;

static void ring_soon(void) {
  const struct itimerspec soon = {.it_value.tv_nsec = 3000000};
  CHECK(timer_settime(timer, 0, &soon, NULL) == 0);
}

// Each copy of the process has namespaces of its own, and the next is made while this one lives.
static ino_t incarnation(void) {
  struct stat status;
  CHECK(stat("/proc/self/ns/pid", &status) == 0);
  return status.st_ino;
}

static void handle(int number, siginfo_t* details, void* context) {
  (void)number, (void)details;
  const uintptr_t interrupted = ((ucontext_t*)context)->uc_mcontext.gregs[REG_RIP];
  if (interrupted - getauxval(AT_SYSINFO_EHDR) < 2 * page) {
    const ino_t before = incarnation();
    usleep(15000);
    if (incarnation() != before) handler_was_moved = true;
    handlers_in_vdso++;
  }
  ring_soon();
}

static void* read_clock(void* alarm) {
  CHECK(pthread_sigmask(SIG_UNBLOCK, alarm, NULL) == 0);
  while (!stop) {
    for (int i = 0; i < 10; i++) seconds_on(CLOCK_MONOTONIC);
    getppid();
  }
  return NULL;
}

int main(void) {
  const sigset_t alarm = block_signal(SIGALRM);
  begin();
  const struct sigaction action = {.sa_sigaction = handle, .sa_flags = SA_SIGINFO};
  CHECK(sigaction(SIGALRM, &action, NULL) == 0 && timer_create(CLOCK_MONOTONIC, NULL, &timer) == 0);
  const pthread_t reader = start_thread(read_clock, &alarm);
  ring_soon();
  AWAIT(handlers_in_vdso > 0);
  for (int i = 0; i < 4; i++) be_moved();
  stop = true;
  join(reader);
  CHECK(!handler_was_moved);
  return pass();
}
