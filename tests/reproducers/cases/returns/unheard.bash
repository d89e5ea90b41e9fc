# end_unheard COMMANDS: a moved rank runs them, and the job ends without a launcher. Unless it is a control run, a script on the first node has appended to the rank's log too, which is a conflict.
# The files are then at home, and the agents have gone, as after a reboot.
. "$CASES/store.bash"
make_site 2
end_unheard() {
  on $N0 'mkdir -p run; echo "day 0" >run/restart; echo begun >run/log; sync -f .'
  start_job -n 1 --spares 1 --rejoin manual
  rank 0 true
  must_drain $N0
  rank 0 "$1; echo rank >>log; touch finished; sync -f ."
  control || on $N0 'echo script >>run/log'
  await 10 has_record
  kill -KILL $JOB
  touch "$ORDERS/stop"
  await 20 on $N0 'test -e run/finished' || fail "set-up: the files do not come home"
  sleep 2
  kill_nodes $N0 $N1
}
