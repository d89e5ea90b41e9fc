# MUST MOVE: a static wrapper waits for the rank's program. The node's own directory travels, and is empty.
# Rule: a dry run and the drain succeed with no option.
. "$CASES/disks.bash"
build ../control/idle.c
cc -static -x c -o wrapper - <<<'#include <stdlib.h>
int main(void) { return system("./program") != 0; }' || fail "set-up: the case's program does not build"
stage() { :; }
start_nodes_with_disks
start -n 1 --local-dir "$PWD/disk" ./wrapper
control || "$FERRY" drain --dry-run 127.0.0.10 >"$DRAINS" 2>&1 || fail "the dry run failed: $(drain_complaint)"
drain 0
finish
must_move "rank 0 "{begins,ends}
