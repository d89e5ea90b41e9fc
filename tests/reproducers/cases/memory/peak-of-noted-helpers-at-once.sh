# MUST NOT HARM: a rank has run four dynamic helpers at once, each from a shell of its own. Each took 100 MiB, and left a note.
# The node of rank 0 has 300 MiB. Rule: the move there is refused by name, and the job ends with 0.
. "$CASES/memory-limit.inc"
cc -o helper -xc - <<<'#include <fcntl.h>
  #include <sys/mman.h>
  #include <unistd.h>
  int main(void) {
    mmap(0, 100 << 20, PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0);
    const int count = open("count", O_WRONLY | O_APPEND | O_CREAT, 0600);
    write(count, "+", 1);
    while (lseek(count, 0, SEEK_END) < 4) usleep(1000);
  }'
limit_node_0 300
start -n 2 --slots 2 --ppn 1 bash -c '
  [ $FERRY_RANK = 0 ] || { for _ in 1 2 3 4; do sh -c "./helper; :" & done; wait; : >ready; }
  until [ -e stop ]; do sleep 0.1; done; echo done'
drain 1 --to 127.0.0.10 --method stop-and-copy
finish
control || grep -q 'accept peak-memory' "$DRAINS" || fail "no refusal names the peak: $(head -1 "$DRAINS")"
must_not_harm done done
