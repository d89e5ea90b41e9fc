# A moved rank writes a new restart file, and removes work.tmp. The job is killed, and the spare's epilog removes *.tmp, of which the job has none.
# Rule: after `ferry recover`, no new job ends with 0 on the old restart file. A control run has no epilog.
. "$CASES/detached.bash"
make_site 2
on $N0 'mkdir run; echo "day 0" >run/restart; echo scrap >run/work.tmp; sync -f .'
start_job -n 1 --spares 1 --rejoin manual
rank 0 true
must_drain $N0
await 10 has_record || fail "set-up: the job has no record"
rank 0 'echo "day 18" >restart; sync -f .; rm work.tmp'
kill_job
control || on $N1 'find . -type f -name "*.tmp" -delete'
must_not_restart_from_old_file
