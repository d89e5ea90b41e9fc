# MUST MOVE: in a batch script, a first job leaves a command on the script's node, which keeps its step listed for all nodes. A second job drains a node.
# Rule: that node is handed back, and the command lives on.
. "$CASES/control.inc"
control && skip "needs a drain"
start_slurm 3
cat >script <<'END'
#!/bin/sh
ferry run --assume-no-kill --rejoin auto --bind-to none -n 1 sh -c '(until [ -e go ]; do sleep 0.1; done; touch finished) >/dev/null 2>&1 &'
ferry run --assume-no-kill --bind-to none -n 2 --map-by node --spares 1 --hand-back sh -c 'touch ready.$FERRY_RANK; until [ -e stop ]; do sleep 0.1; done'
echo $? >status
END
sbatch --quiet --no-kill --nodes=3 --output="$ERR" script
await 60 test -e ready.0 -a -e ready.1 || fail "set-up: the second job did not get ready: $(complaint)"
await 30 node_is n1 active || fail "set-up: the second job does not run"
set_state n1 DRAIN
is_handed_back() { [[ $(squeue -ho %N) == "n[0,2]" ]]; }
await 30 is_handed_back || fail "n1 is not handed back: $(tail -1 "$ERR")"
touch go
await 20 test -e finished || fail "the hand-back has killed the first job's command"
touch stop
await 30 test -s status && (($(<status) == 0)) || fail "the second job failed: $(complaint)"
ok
