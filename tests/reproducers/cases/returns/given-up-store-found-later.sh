# A job removes an earlier run's result after a drain, and is killed. Its spare is off, so the user gives that copy up, and runs the job again, which writes the same result.
# When the spare is back, `ferry recover --host` finds the old copy.
# Rule: a file that a later job has written and synced is not removed. In a control run the later result differs.
. "$CASES/site.bash"
make_site 2
on $N0 'mkdir run; echo 42 >run/result; sync -f .'
start_job -n 1 --spares 1 --rejoin manual
rank 0 true
must_drain $N0
exec 7<"$(path_on $N0 run/result)"
rank 0 'rm result; sync -f .'
kill_job
exec 7<&-
cut_off $N1
recover --gone $N1 || fail "set-up: $SAID"
HOSTS=$N0 start_job -n 1
rank 0 "rm result; echo $(control && echo 43 || echo 42) >result; sync -f ."
end_job
((JOB_STATUS == 0)) || fail "set-up: the second job ended with $JOB_STATUS"
connect $N1
recover --host $HOSTS --launcher ssh --ssh "$SCRATCH/ssh" --local-dir "$DISK"
on $N0 'test -s run/result' || fail "recover exited $RECOVER_STATUS, and the later job's result is gone: $SAID"
ok
