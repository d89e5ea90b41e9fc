# A drained node reboots, and a prolog copies the first restart file over the one that the rank had written.
# The rank's must come home, and the status must not be 0 while the prolog's has the name.
. "$CASES/site.bash"
make_site 2
for copy in 'cp -p' cp; do
  on $N0 "rm -rf run; mkdir run; echo 'day 0' >first; $copy first run/restart; sleep 0.05"
  start_job -n 1 --spares 1 --rejoin manual
  rank 0 'echo "day 9" >restart; sync restart'
  must_drain $N0
  lose_power $N0
  control || on $N0 "$copy first run/restart"
  connect $N0
  end_job
  on $N0 'grep -rq "day 9" run' || fail "$copy: status $JOB_STATUS, and day 9 is gone"
  ((JOB_STATUS != 0)) || on $N0 'grep -q "day 9" run/restart' || fail "$copy: status 0 with day 0"
done
ok
