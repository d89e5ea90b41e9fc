# n1 is drained in a model's first run, gets its files back at the end, and is then set DOWN. The script tries the model again, gives n1's files up, and tries once more.
# Rule (later-jobs.md): the first try is refused, and in the second the other ranks keep their places. In a control run n1 stays up.
. "$CASES/chain.bash"
start_slurm 4
run="ferry run --bind-to none --spares 1 -n 3"
cat >script <<END
$run $MODEL; $NEXT
until test -e off; do sleep 0.1; done
$run true || { touch refused; ferry recover --gone n1 >&2; }
$run $MODEL
END
submit --nodes=4
write_restarts 0 1 2
"$FERRY" drain n1 >>"$DRAINS" 2>&1 || fail "set-up: the drain failed: $(drain_complaint)"
next_run
control || set_state n1 DOWN
touch off
rank 0 true
control || [[ -e refused ]] || fail "a run began without the files of n1"
read_restarts 0 2
