# A drained node comes back with an empty disk, and a prolog stages the input twice, as for two jobs. That old input keeps the name of the job's restart file, with status 0.
# Rule (files-go-home.md): after a prolog has staged input again, the job's version has the name, or the status is 125. In a control run the prolog runs once.
# Cause: is_somebodys_log (merge.cpp) takes any file whose last write came 2 s after its birth for a log, so also one that `cp` has overwritten or `touch` has renewed.
# SECONDS: 300
. "$CASES/files.bash"
make_site 2
echo "day 0" >"$SHARED/restart"
prolog() { on $N0 "mkdir -p run; cp $SHARED/restart run/"; }
prolog
start_job -n 1 --spares 1 --rejoin manual
rank 0 'echo "day 9" >draft; mv draft restart'
must_drain $N0
switch_off $N0
on $N0 'find . -mindepth 1 -delete'
prolog
sleep 3
control || prolog
connect $N0
rank 0 'echo done >log'
end_job
found=$(at_home 'cat restart')
[[ $JOB_STATUS == 125 || $found == "day 9" ]] || fail "status $JOB_STATUS, and restart has $found: $(said)"
ok
