# MUST MOVE: as closed-shared-file-not-synced, but a static helper has written the file, and the rank uses nothing else on that file system.
# Rule: before the drain exits with 0, the source's agent has called fsync on that file, or syncfs or sync.
need bindfs
build quiet.c
cc -O2 -shared -fPIC -o spy.so "$CASES/closed-shared-file-not-synced.c" || fail "set-up: the case's library does not build"
cc -static -x c -o helper - <<<'#include <stdio.h>
int main(int n, char** words) { return fputs("history\n", fopen(words[1], "w")) < 0; }' || skip "needs libc.a"
mkdir server shared
export SYNC_LOG=$PWD/synced
touch synced
set_up_node() { bindfs server shared; (($1 != 1)) || export LD_PRELOAD=$PWD/spy.so; }
start_own_nodes
start -n 2 bash -ec './helper shared/closed.$OMPI_COMM_WORLD_RANK; exec ./program'
drain 1
synced=$(sed "s,$PWD/,," synced)
finish
[[ -s server/closed.1 ]] || fail "set-up: the helper has written nothing"
control || grep -qE '^(sync|syncfs shared.*|fsync shared/closed.1)$' <<<"$synced" ||
  fail "\"$(tail -1 "$DRAINS")\", but it has not synced the helper's file"
must_move
