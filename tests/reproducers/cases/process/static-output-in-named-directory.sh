# MUST NOT HARM: an exited rank's static program has written its result in a directory that an argument names.
HOW=${HOW:-'./helper2 disk/out'}
mpicc.openmpi -x c -o model - <<<'#include <mpi.h>
int main(void) { MPI_Init(0, 0); return MPI_Finalize(); }' || fail "set-up: the case's program does not build"
. "$CASES/static_helper.bash"
cc -static -x c -o helper2 - <<<'#include <stdio.h>
#include <unistd.h>
int main(int n, char** w) { chdir(w[1]); return fputs("history", fopen("result", "w")) < 0; }'
stage() { mkdir -p out T=300; mkdir -m 1777 sticky; chown nobody sticky; }
. "$CASES/own_disks.bash"
start -n 2 sh -c './model; [ $OMPI_COMM_WORLD_RANK = 0 ] || { H=$PWD/helper; '"$HOW"'; exit; }
  touch ready; until [ -e stop ]; do sleep 0.1; done'
has_exited() { [[ $(status ranks 1 state) == exited ]]; }
await 60 has_exited && on_node 1 find . -name result | grep -q . || fail "set-up: rank 1 did not exit with a result"
drain 1
finish
grep -q 'only copy of .*/result' "$DRAINS" || fail "\"$(tail -1 "$DRAINS")\", but it has the only copy of the result"
must_not_harm
