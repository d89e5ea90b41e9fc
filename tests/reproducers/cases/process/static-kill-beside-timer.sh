# MUST MOVE: an ordinary user's static program has a timer whose handler does not restart calls. Before and after a move it keeps
# asking for a process outside the job, for a dead one and for root's. No answer is EINTR, and none changes when it executes itself again.
${COMPILER:-cc} ${LINKING:--static} -O2 -x c -o program - <<<'#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/time.h>
#include <unistd.h>
static volatile int ticks;
static void tick(int number) { ticks++; }
static int error_of(char* pid) { return kill(atoi(pid), 0) == 0 ? 0 : errno; }
int main(int count, char** words) {
  sigaction(SIGALRM, &(struct sigaction){.sa_handler = tick}, NULL);
  setitimer(ITIMER_REAL, &(struct itimerval){{0, 1000}, {0, 1000}}, NULL);
  int wrong = 0;
  for (int last = -1; last < 0 || ticks < last;) {
    wrong += (error_of(words[1]) != 0) + (error_of("32000") != ESRCH) + (error_of(words[2]) != EPERM);
    if (ticks > 200 && access("ready", F_OK) != 0) close(creat("ready", 0644));
    if (last < 0 && access("stop", F_OK) == 0) last = ticks + 200;
  }
  alarm(0);
  dprintf(1, "%d wrong\n", wrong);
  if (count == 3) return execl(words[0], words[0], words[1], words[2], "again", NULL);
}' || fail "set-up: the case's program does not build"
. "$CASES/../apps/other-user.bash"
setpriv --reuid 1 sh -c 'echo $$ >lock; exec sleep 200' &
sleep 200 &
await 30 test -s lock
start -n 1 sh -c "./program $(<lock) $!; :"
drain 0
finish
must_move "0 wrong" "0 wrong"
