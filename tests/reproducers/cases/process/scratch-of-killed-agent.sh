# NO DRAIN: a rank under --native has a restart file in its node's TMPDIR, and its agent is killed.
# Rule: the scratch directories go and, as under mpirun, the file stays.
build quiet.c
set_up_node() { echo $$ >"agent.$1"; }
start_own_nodes
LAUNCH_UNDER=(env TMPDIR=)
start --native -n 2 sh -c 'echo 7 >"$TMPDIR/restart.$FERRY_RANK"; exec ./program'
is_cleaned_up() { ! compgen -G "$TMPDIR/ferry-scratch-*" >/dev/null; }
is_cleaned_up && fail "set-up: there is no scratch directory"
control || kill -KILL "$(<agent.1)"
finish
await 30 is_cleaned_up || fail "a rank's directory has stayed: $(ls "$TMPDIR")"
[[ $(<"$TMPDIR/restart.1") == 7 ]] || fail "restart.1 was deleted"
ok
