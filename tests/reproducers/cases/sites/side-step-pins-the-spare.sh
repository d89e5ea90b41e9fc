# While a model with one spare runs, the script looks at all nodes once with `ferry srun`. After that step has ended, Slurm wants the spare back.
# Rule (returning-nodes.md): with --hand-back, the empty spare is handed back. In a control run the step is Slurm's own srun.
. "$CASES/chain.bash"
start_slurm 4
step="ferry srun"
! control || step=srun
cat >script <<END
ferry run --bind-to none --spares 1 -n 3 --hand-back $MODEL &
until test -e look; do sleep 0.1; done
$step --overlap true
touch looked
wait \$!
END
submit --nodes=4
write_restarts 0 1 2
touch look
await 30 test -e looked || fail "set-up: the step has not ended: $(tail -1 "$ERR")"
set_state n3 DRAIN
await 25 grep -q 'handed n3 back' "$ERR" || fail "n3 was not handed back: $(tail -1 "$ERR")"
read_restarts 0 1 2
