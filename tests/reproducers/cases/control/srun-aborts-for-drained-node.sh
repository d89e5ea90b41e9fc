# Under Slurm with --no-kill, a drained node loses power, and the site has TCP keepalive in slurm.conf.
# Rule: the job outlasts that. A control run has no keepalive. HOW=reset: no keepalive and no loss of power, but the drained node's connections are reset.
. "$CASES/control.inc"
build idle.c
start_slurm 3
control || [[ -n ${HOW:-} ]] || echo CommunicationParameters=keepalivetime=10,keepaliveinterval=2,keepaliveprobes=3 >>"$SLURM_CONF"
salloc --quiet --nodes=3 ferry run --bind-to none --spares 1 -n 2 ./program >"$OUT" 2>"$ERR" </dev/null &
JOB=$!
await 30 test -e ready || fail "set-up: the job did not get ready: $(complaint)"
ferry drain n1 >>"$DRAINS" 2>&1 || fail "set-up: $(drain_complaint)"
if [[ -n ${HOW:-} ]]; then on 1 ss -K -t dst 10.9.0.1 >/dev/null; else power_off 1; fi
await 35 grep -q 'task 0: Killed' "$ERR" && fail "\"$(tail -1 "$DRAINS")\", but then: $(grep -m1 aborting "$ERR")"
finish
must_be_right "${BOTH[@]}"
