# MUST MOVE: a rank only reads a file on a file server. It moves to a node that has older pages of it, and a process with it open for writing.
# Rule: a static program that the rank then starts reads what the rank has read. FUSE with kernel_cache keeps the pages as NFS would.
need bindfs
build quiet.c
cc -static -x c -o look - <<<'#include <stdio.h>
int main(void) { char line[8]; return fputs(fgets(line, 8, fopen("served/record", "r")), stdout) < 0; }' ||
  fail "set-up: the case's program does not build"
mkdir server served
echo old >server/record
touch -d @1000 server/record
set_up_node() {
  bindfs -o kernel_cache server served
  (($1 == 0)) || { cat served/record >/dev/null; sleep 600 3>>served/record & }
}
start_own_nodes
echo new >server/record
touch -d @1000 server/record
start -n 1 sh -c 'cat served/record; ./program; ./look'
drain 0
finish
must_move new new
