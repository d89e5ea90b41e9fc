# A drained node comes back with an empty disk, on which a cron job adds a line to its log now and then. No rank has ever opened that log.
# Rule: the job ends with 0, the log keeps its name, and its old lines are saved apart.
. "$CASES/files.bash"
make_site 2
on $N0 'mkdir run'
start_job -n 1 --spares 1 --rejoin manual
rank 0 true
at_home 'echo monday >>cron.log'
must_drain $N0
switch_off $N0
on $N0 'find . -mindepth 1 -delete; mkdir run; echo friday >>run/cron.log; sleep 2.2; echo saturday >>run/cron.log'
connect $N0
rank 0 'echo "day 18" >result'
end_job
found=$(on $N0 'cat run/result run/cron.log removed.ferry-*/run/cron.log' 2>&1 | xargs)
[[ "$JOB_STATUS $found" == "0 day 18 friday saturday monday" ]] || fail "status $JOB_STATUS, and the node has $found: $(said)"
ok
