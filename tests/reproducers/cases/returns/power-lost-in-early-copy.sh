# A first node loses power when early copies have their names and its list does not say so. The rank goes on, and the job is then killed.
# Rule (early-copies.md): `ferry recover` leaves the rank's last files, and nothing else. In a control run the node stays on.
. "$CASES/early.bash"
make_site 2
on $N0 'mkdir run; echo "day 0" >run/restart; echo one >run/log'
start_job -n 1 --spares 1 --rejoin manual
rank 0 true
must_drain $N0
rank 0 'echo "day 9" >restart'
await_at_home restart 'day 9'
control || touch "$FERRY_HOLD_POINTS/${POINT:-early.named}"
rank 0 'echo "day 18" >restart; echo two >>log; echo 1 >scrap'
control || { await_point "${POINT:-early.named}"; lose_power $N0; connect $N0; }
rank 0 'echo "day 27" >restart; echo three >>log; rm scrap; sync -f .'
kill_job
recover || fail "recover exited $RECOVER_STATUS: $SAID"
[[ $(files_at_home) == "./run/log:one ./run/log:two ./run/log:three ./run/restart:day 27 " ]] || fail "the node has $(files_at_home)"
ok
