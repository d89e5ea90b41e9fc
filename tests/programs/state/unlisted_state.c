// What /proc does not show of descriptors, children and signals.
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include "state.h"

static pid_t child;
static pthread_barrier_t step;

static void* keep_child(void* unused) {
  if ((child = fork()) == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    raise(SIGSTOP);
    pause();
  }
  pthread_barrier_wait(&step);
  pthread_barrier_wait(&step);
  return unused;
}

static void send_signal_without_entry(void) {
  struct rlimit limit;
  CHECK(getrlimit(RLIMIT_SIGPENDING, &limit) == 0);
  CHECK(setrlimit(RLIMIT_SIGPENDING, &(struct rlimit){0, limit.rlim_max}) == 0);
  CHECK(raise(SIGUSR1) == 0 && setrlimit(RLIMIT_SIGPENDING, &limit) == 0);
}

int main(void) {
  const sigset_t unlisted = block_signal(SIGUSR1);
  begin();
  int status, ends[2], size;
  pthread_barrier_init(&step, NULL, 2);
  const pthread_t parent = start_thread(keep_child, NULL);
  pthread_barrier_wait(&step);
  CHECK(waitpid(child, &status, WUNTRACED) == child && kill(child, SIGCONT) == 0);
  send_signal_without_entry();
  static char datagram[20000];
  CHECK(socketpair(AF_UNIX, SOCK_DGRAM, 0, ends) == 0 && send(ends[0], "", 0, 0) == 0);
  CHECK(send(ends[0], datagram, sizeof datagram, 0) == sizeof datagram);
  CHECK(setsockopt(ends[0], SOL_SOCKET, SO_SNDBUF, &(int){page}, sizeof(int)) == 0);
  CHECK(fcntl(ends[1], F_SETOWN, child) == 0 && fcntl(ends[1], F_SETSIG, SIGUSR2) == 0);
  const int capacity = fcntl(1, F_SETPIPE_SZ, 32 * page);
  const int file = memfd_create("table", 0);
  CHECK(ftruncate(file, 8) == 0);
  char* table = map(page, MAP_SHARED, file);
  fill(table, page, 1);
  be_moved();

  CHECK(is_filled(table, page, 1) && fcntl(1, F_GETPIPE_SZ) == capacity);
  CHECK(fcntl(ends[1], F_GETOWN) == child && fcntl(ends[1], F_GETSIG) == SIGUSR2);
  CHECK(getsockopt(ends[0], SOL_SOCKET, SO_SNDBUF, &size, &(socklen_t){sizeof size}) == 0);
  CHECK(size == 2 * page && recv(ends[1], datagram, sizeof datagram, MSG_DONTWAIT) == 0);
  CHECK(recv(ends[1], datagram, sizeof datagram, MSG_DONTWAIT) == sizeof datagram);
  CHECK(sigtimedwait(&unlisted, NULL, &(struct timespec){0, 0}) == SIGUSR1);
  CHECK(waitpid(child, &status, WCONTINUED | WNOHANG) == child && WIFCONTINUED(status));
  pthread_barrier_wait(&step);
  join(parent);
  AWAIT(waitpid(child, &status, WNOHANG) == child);
  return pass();
}
