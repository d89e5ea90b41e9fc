# A job on N0 is drained onto N1. `end_beside_silent_node` switches N0 off and ends the job.
. "$CASES/site.bash"
make_site 2
on $N0 'mkdir run; echo "settings 1" >run/namelist; echo "day 0" >run/restart'
start_job -n 1 --spares 1 --rejoin manual
rank 0 'echo first >early'
must_drain $N0
end_beside_silent_node() {
  switch_off $N0
  end_job
  grep -q "$N0 is only cut off" "$ERR" || fail "set-up: the node did not count as silent: $(complaint)"
}
