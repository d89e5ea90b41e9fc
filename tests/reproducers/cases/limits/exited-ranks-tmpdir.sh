# MUST NOT HARM: a rank that has exited has left its result in the TMPDIR that ferry gave it, on its node's disk.
# Rule: the drain does not say that the node may lose power while it has the only copy of that file.
build exited-ranks-output.c
mkdir disk scratch
set_up_node() { mount -t tmpfs scratch scratch; export TMPDIR=$PWD/scratch; echo $$ >"agent.$1"; }
start_own_nodes
LAUNCH_UNDER=(env TMPDIR=)
start -n 2 sh -c 'echo 7 >"$TMPDIR/kept.$OMPI_COMM_WORLD_RANK"; exec ./program'
has_exited() { [[ $(status ranks 1 state) == exited ]]; }
is_left_on() { [[ -n $(find "/proc/$(<"agent.$1")/root$PWD/scratch" -name kept.1) ]]; }
await 20 has_exited || fail "set-up: rank 1 did not exit"
await 20 is_left_on 1 || fail "set-up: the file was not kept"
drain 1
finish
((JOB_STATUS == 0)) || fail "the job ended with $JOB_STATUS: $(complaint)"
control || ((DRAIN_STATUS != 0)) || is_left_on 0 || is_left_on 2 || fail "\"$(tail -1 "$DRAINS")\", but it has the only copy of kept.1"
ok
