# examples/slurm/ocean-salloc is started a second time while the first runs.
# Rule: each runs its own program, and prints its own output. A control run starts only the first.
. "$CASES/control.inc"
build idle.c
SLURM_SETTINGS=SelectTypeParameters=CR_Core # so that two allocations fit
start_slurm 4
script=$HERE/../../examples/slurm/ocean-salloc
$script --bind-to none -n 2 ./program >"$OUT" 2>"$ERR" </dev/null &
JOB=$!
await 60 test -e ready || fail "set-up: $(complaint)"
control || second=$(timeout 40 $script --bind-to none -n 1 echo second 2>second.log </dev/null)
control || [[ $second == second ]] || fail "the second printed \"$second\": $(grep -m1 ^ferry: second.log)"
finish
must_be_right "${BOTH[@]}"
