# MUST MOVE: a rank with local files runs a static program, which later ends.
# Rule: the status and a dry run name it, as the drain would. Once it has ended, neither does.
. "$CASES/disks.bash"
build ../control/idle.c
cc -static -x c -o helper - <<<'#include <unistd.h>
int main(void) { while (access("enough", F_OK) != 0) usleep(10000); }' || fail "set-up: the case's program does not build"
stage() { :; }
start_nodes_with_disks
start -n 1 --accept listing-order sh -c ': >disk/made; ./helper & exec ./program'
refusal='/helper, .*--accept file-attributes'
is_named() { status ranks 0 obstacle | grep -q "$refusal"; }
dry_run() { "$FERRY" drain --dry-run 127.0.0.10 "$@" >"$SCRATCH/dry-run.log" 2>&1; }
await 30 is_named || fail "the status does not name the program"
dry_run --timeout 10
grep -q "$refusal" "$SCRATCH/dry-run.log" || fail "the dry run does not name it: $(head -1 "$SCRATCH/dry-run.log")"
dry_run --accept file-attributes || fail "the name did not help: $(head -1 "$SCRATCH/dry-run.log")"
touch enough
await 30 eval '! is_named' || fail "the status names a program that has ended"
dry_run || fail "the dry run still fails: $(head -1 "$SCRATCH/dry-run.log")"
drain 0
finish
must_move "rank 0 "{begins,ends}
