# NO DRAIN: one rank writes its pid into a lock file, and its neighbour's static program asks whether that process lives.
# Rule: as under mpirun, it does.
test -x look || ${COMPILER:-cc} ${LINKING:--static} -x c -o look - <<<'#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
int main(int count, char** words) { puts(kill(atoi(words[1]), 0) == 0 ? "held" : "stale"); }' ||
  fail "set-up: the case's program does not build"
launch 1 -n 2 sh -c 'await() { until test -s $1; do sleep 0.05; done; }
  if mkdir holder 2>/dev/null; then echo $$ >lock; await found; else await lock; ./look $(cat lock) | tee found; fi'
must_be_right held
