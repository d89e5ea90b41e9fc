# One node with all ranks, two spares, each with its own ./disk. `as RANK SCRIPT` has a rank run a script there.
build ${PROGRAM:-obey.c}
. "$CASES/own_disks.bash"
NODES=(--launcher none --key "$SCRATCH/key" --host 127.0.0.10:2,127.0.0.11:2,127.0.0.12:2 --spares 2)
STEP=0
as() { ((++STEP)); echo "$2" >do.$STEP.$1; touch go.$STEP; await 60 test -e done.$STEP || fail "set-up: no step $STEP"; }
