# NO DRAIN: a rank has a restart file in the TMPDIR that ferry gave it, and its agent is killed.
# Rule: as under mpirun, the file is still in the node's temporary directory.
build quiet.c
set_up_node() { echo $$ >"agent.$1"; }
start_own_nodes
LAUNCH_UNDER=(env TMPDIR=)
start -n 2 sh -c 'echo 7 >"$TMPDIR/restart.$FERRY_RANK"; exec ./program'
control || kill -KILL "$(<agent.1)"
finish
is_cleaned_up() { ! compgen -G "$TMPDIR/ferry-rank-*" >/dev/null; }
await 30 is_cleaned_up || fail "a rank's directory has stayed: $(ls "$TMPDIR")"
[[ $(find "$TMPDIR" -name restart.1 -exec cat {} +) == 7 ]] || fail "restart.1 was deleted"
ok
