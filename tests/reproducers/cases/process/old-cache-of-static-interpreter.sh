# MUST MOVE: a rank makes a directory on a file server, whose absence the spare has cached for 50 s. After a drain, static programs look for it.
# Rule: they find it, whether a script's first line, a descriptor or syscall() starts them.
need bindfs
build quiet.c
cc -static -x c -o look - <<<'#include <stdio.h>
#include <unistd.h>
int main(void) { puts(access("served/made", F_OK) == 0 ? "found" : "missing"); }' && cc -D_GNU_SOURCE -o start "$CASES/start_by.c" ||
  fail "set-up: the case's program does not build"
printf '#!%s/look\n' "$PWD" >script
chmod +x script
mkdir server served
set_up_node() { bindfs -o negative_timeout=50 server served; test ! -e served/made; }
start_own_nodes
start -n 1 sh -c ': >served/first; mkdir served/made; ./program; ./script & for call in fexecve execveat syscall; do ./start $call ./look & done; wait'
drain 0
finish
must_move found found found found
