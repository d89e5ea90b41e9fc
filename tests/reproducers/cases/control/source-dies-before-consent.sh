# A node dies in the middle of a drain, when the destination has the whole rank and waits for the source's consent. Its port refuses calls, and no node is silent.
# Rule (outages.md): the job stops with 125 within seconds, and not at the node timeout. In a control run the source dies before the copy.
CASES=$HERE/cases/returns
. "$CASES/site.bash"
export FERRY_HOLD_POINTS=$SCRATCH/holds
mkdir "$FERRY_HOLD_POINTS"
point=$FERRY_HOLD_POINTS/source.$(control && echo copy || echo commit)
make_site 3
WORK=$TOP start_job -n 2 --spares 1
rank 1 true
touch "$point"
ferry drain $N1 >>"$DRAINS" 2>&1 &
await 30 test -e "$point.held" || fail "set-up: the move did not get there: $(drain_complaint)"
kill_nodes $N1
has_ended() { ! job_runs; }
await 90 has_ended || fail "the job still waits after 90 s: $(tail -1 "$ERR")"
wait "$JOB"
(($? == 125)) || fail "the job did not end with 125: $(tail -1 "$ERR")"
ok
