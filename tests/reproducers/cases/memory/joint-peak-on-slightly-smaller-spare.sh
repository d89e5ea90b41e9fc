# MUST NOT HARM: two ranks have had peaks of 1,200 MiB in turn, and then of 1,024 MiB at once, which just fits their node. The empty spare is smaller by less than 1/64.
# Rule: the drain is refused by name, and the job ends with 0.
. "$CASES/memory-limit.inc"
mpicc.openmpi -D_GNU_SOURCE -I"$CASES" -o program -xc - <<<'#include <sys/mman.h>
#include "job.h"
  static void take(size_t mebibytes) {
    void* memory = mmap(0, mebibytes << 20, PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0);
    MPI_Barrier(MPI_COMM_WORLD);
    munmap(memory, mebibytes << 20);
    MPI_Barrier(MPI_COMM_WORLD);
  }
  int main(void) { begin(); take(rank ? 1 : 1200); take(rank ? 1200 : 1); take(1024); ready(); idle(); take(1024); puts("done"); return MPI_Finalize(); }'
limit_nodes_0_and_2 4096
start -n 2 --slots 2 --ppn 2 ./program
in_use=$(sed -n 's/^\(rss\|anon\) //p' "$CGROUP/0/memory.stat")
echo $((in_use + (2068 << 20))) >"$CGROUP/0/$LIMIT_FILE"
echo $((in_use + (2044 << 20))) >"$CGROUP/2/$LIMIT_FILE"
drain 0 --to 127.0.0.12 --method stop-and-copy
finish
control || grep -q 'accept peak-memory' "$DRAINS" || fail "no refusal names the peak: $(head -1 "$DRAINS")"
must_not_harm done done
