# The first node is off at the job's end. Root's cleaner on the spare takes a core file from the copy. The user repeats `ferry recover`.
# Rule: it does not exit 0 while the first node has a file that the job removed. A control run has no cleaner.
. "$CASES/site.bash"
make_site 2
on $N0 'mkdir run; echo "day 0" >run/restart; echo x >run/LOCK'
start_job -n 1 --spares 1 --rejoin manual
rank 0 true
must_drain $N0
rank 0 'echo "day 9" >restart; rm LOCK; echo junk >core.1'
switch_off $N0
end_job
control || on $N1 "find . -name 'core.*' -delete"
connect $N0
recover || recover || ok
on $N0 'test ! -e run/LOCK' || fail "recover exited 0, and the first node still has the file that the job removed: $SAID"
ok
