# A script runs two jobs. In the first a drained node reboots. In the second Slurm wants another node back.
# Rule: it is handed back. A control run has no reboot.
. "$CASES/control.inc"
build idle.c
SLURM_SETTINGS=ReturnToService=2 start_slurm 3
salloc --quiet --nodes=3 sh -c 'for i in 1 2; do ferry run --bind-to none --spares 1 -n 2 --hand-back ./program; rm ready stop; touch done$i; done' >"$OUT" 2>"$ERR" </dev/null &
await 30 test -e ready || fail "set-up: the job did not get ready: $(complaint)"
ferry drain n1 >>"$DRAINS" 2>&1 || fail "set-up: $(drain_complaint)"
control || reboot_node 1
touch stop
await 40 test -e done1 && await 40 test -e ready || fail "set-up: no second job"
set_state n0 DRAIN
await 40 grep -qE 'handed n0 back|cannot be handed back' "$ERR"
grep -q 'handed n0 back' "$ERR" || fail "$(tail -1 "$ERR")"
ok
