# MUST MOVE: a small rank has run four brief helpers, each within the last. Each took 120 MiB, and freed that before it started the next.
# The destination has 400 MiB. Rule: the drain succeeds, since the source's control group has a peak that fits.
. "$CASES/memory-limit.inc"
cc -o helper -xc - <<<'#include <spawn.h>
  #include <sys/mman.h>
  #include <sys/wait.h>
  int main(int count, char** words, char** environment) {
    munmap(mmap(0, 120 << 20, PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0), 120 << 20);
    if (count > 1 && posix_spawn(0, words[1], 0, 0, words + 1, environment) == 0) wait(0);
  }'
limit_node_0_and_meter_node_1 400
start -n 2 --slots 2 --ppn 1 sh -c '
  [ $FERRY_RANK = 0 ] || { ./helper ./helper ./helper ./helper; : >ready; }
  until [ -e stop ]; do sleep 0.1; done; echo done'
drain 1 --to 127.0.0.10 --method stop-and-copy
finish
must_move done done
