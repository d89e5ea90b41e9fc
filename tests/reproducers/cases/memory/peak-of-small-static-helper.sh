# MUST MOVE: a rank of 220 MiB has run a static helper that took and freed 1 MiB, 300 times. The destination has 400 MiB.
# Rule: the drain succeeds, since the source's control group has a peak that fits.
. "$CASES/memory-limit.inc"
cc -static -o helper -xc - <<<'#include <sys/mman.h>
  int main(void) {
    for (int i = 0; i < 300; i++) munmap(mmap(0, 1 << 20, PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0), 1 << 20);
  }'
build peak-of-small-busy-helper.c
limit_node_0_and_meter_node_1 400
start -n 2 --slots 2 --ppn 1 ./program '0; ./helper'
drain 1 --to 127.0.0.10 --method stop-and-copy
finish
must_move "rank "{0,1}" is done"
