# NO DRAIN: a static program has a timer whose handler does not restart calls, and calls stat, chown and kill 100,000 times each.
# Rule: as under mpirun, none of them fails with EINTR.
cc -static -O2 -x c -o program - <<<'#include <errno.h>
#include <signal.h>
#include <stdio.h>
#include <sys/stat.h>
#include <sys/time.h>
#include <unistd.h>
static void nothing(int number) {}
static int is_interrupted(int result) { return result != 0 && errno == EINTR; }
int main(void) {
  sigaction(SIGALRM, &(struct sigaction){.sa_handler = nothing}, NULL);
  setitimer(ITIMER_REAL, &(struct itimerval){{0, 1000}, {0, 1000}}, NULL);
  int count = 0;
  struct stat status;
  for (int i = 0; i < 100000; i++)
    count += is_interrupted(stat(".", &status)) + is_interrupted(chown(".", -1, -1)) + is_interrupted(kill(getpid(), 0));
  alarm(0);
  printf("%d interrupted\n", count);
}' || fail "set-up: the case's program does not build"
launch 1 -n 1 sh -c './program; :'
must_be_right "0 interrupted"
