# MUST MOVE: a rank has a helper read the rank's start time with scanf, before and after a drain.
# Rule: as docs/limits.md says, that finds a later time, while cut finds the same.
build ../process/quiet.c
cc -x c -o ask - <<<'#include <stdio.h>
int main(void) { char word[64]; for (int field = 1; field <= 22; field++) scanf("%63s", word); puts(word); }' ||
  fail "set-up: the case's program does not build"
start -n 1 sh -c 'line=/proc/$$/stat; before=$(./ask <$line); ./program
  for later in $(cut -d" " -f22 $line) $(./ask <$line); do test $later -gt $before && echo later || echo same; done | xargs'
drain 0
finish
control && must_move "same same"
must_move "same later"
