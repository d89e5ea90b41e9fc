# A rank holds a lock on a shared file. Its destination's agent dies just after the commit, and the node rejoins at once with a new one.
# Rule (outages.md): the job is lost. The launcher waits at most a minute for output, and exits with 125. In a control run the node cannot rejoin.
CASES=$HERE/cases/returns
. "$CASES/site.bash"
export FERRY_HOLD_POINTS=$SCRATCH/holds
mkdir "$FERRY_HOLD_POINTS"
point=$FERRY_HOLD_POINTS/source.resume
make_site 3
mv program obey
printf '#!/bin/sh\nexec 9<>"lock.$OMPI_COMM_WORLD_RANK"; flock 9; exec ./obey "$@"\n' >program
chmod 755 program
WORK=$TOP start_job -n 2 --spares 1 $(control && echo --rejoin manual)
rank 1 true
touch "$point"
ferry drain $N1 >>"$DRAINS" 2>&1 &
await 30 test -e "$point.held" || fail "set-up: the move did not get there: $(drain_complaint)"
kill_nodes $N2
rm "$point.held"
has_ended() { ! job_runs; }
await ${WAIT:-100} has_ended || fail "the launcher still waits after ${WAIT:-100} s: $(tail -1 "$ERR")"
wait "$JOB"
(($? == 125)) || fail "the job did not end with 125: $(tail -1 "$ERR")"
ok
