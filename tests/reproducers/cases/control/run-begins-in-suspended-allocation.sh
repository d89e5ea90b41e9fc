# A script under salloc has lost a node. Slurm suspends the allocation, as gang scheduling does, and the script, which runs on the login node, meanwhile reaches its next `ferry run`.
# NO DRAIN (returning-nodes.md: the next `ferry run` "uses the nodes that are left"): the job runs once the allocation is resumed. In a control run it is not suspended.
. "$CASES/control.inc"
start_slurm 3
cat >script <<'END'
touch ready
until [ -e go ]; do sleep 0.1; done
exec ferry run --bind-to none --spares 1 -n 2 echo done
END
salloc --quiet --nodes=3 sh script >"$OUT" 2>"$ERR" &
JOB=$!
await 30 test -e ready || fail "set-up: the script has not begun"
set_state n2 DOWN
control || scontrol suspend 1 || fail "set-up: cannot suspend the job"
touch go
if ! control; then
  await 30 pgrep -x srun
  scontrol resume 1
fi
await 20 is_over $JOB || ! pgrep -ax srun | grep -Fq 'n[0-2]' ||
  fail "the allocation is resumed, but ferry waits for an agent on n2, which has left it"
finish
must_be_right done done
