# MUST MOVE: a rank asks for a local file's numbers, moves, and only then has a static program ask.
# Rule: as docs/limits.md says, that finds other numbers, while a dynamic program finds the same.
. "$CASES/disks.bash"
build ../process/quiet.c
cc -static -x c -o ask - <<<'#include <stdio.h>
#include <sys/stat.h>
int main(void) { struct stat it; stat("disk/made", &it); printf("%lu %lu\n", it.st_dev, it.st_ino); }' ||
  fail "set-up: the case's program does not build"
stage() { :; }
start_nodes_with_disks
start -n 1 sh -c ': >disk/made; ids() { stat -c "%d %i" disk/made; }; before=$(ids); ./program
  for later in "$(ids)" "$(./ask)"; do test "$later" = "$before" && echo same || echo others; done | xargs'
drain 0
finish
control && must_move "same same"
must_move "same others"
