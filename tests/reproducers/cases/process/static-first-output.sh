# MUST NOT HARM: a rank's first program is static. It writes a result to the node's disk, at a path in its arguments, and becomes the MPI program. The rank exits. SHELL_FIRST=1 leaves out the trigger.
mpicc.openmpi -x c -o model - <<<'#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
int main(void) { int r; MPI_Init(0, 0); MPI_Comm_rank(MPI_COMM_WORLD, &r); MPI_Finalize();
  if (r == 0) for (fclose(fopen("ready", "w")); access("stop", 0);) usleep(50000); }'
cc -static -x c -o prepare - <<<'#include <stdio.h>
#include <unistd.h>
int main(int n, char** w) { FILE* f = fopen(w[1], "w"); fputs("history", f); fclose(f); return execv(w[2], w + 2); }'
stage() { mkdir out; }
. "$CASES/own_disks.bash"
start -n 2 ${SHELL_FIRST:+env} ./prepare disk/out/result ./model
has_exited() { [[ $(status ranks 1 state) == exited ]]; }
await 30 has_exited && on_node 1 find . -name result | grep -q . || fail "set-up: rank 1 did not exit with a result"
drain 1
finish
grep -q 'only copy of .*/result' "$DRAINS" || fail "\"$(tail -1 "$DRAINS")\", but it has the only copy of the result"
must_not_harm
