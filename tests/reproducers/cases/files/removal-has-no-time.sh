# The script touches two inputs. Much later the moved rank removes one, in the last of 600 directories, and the other during a further move.
# Rule (files-go-home.md): the touch is known to have come first, so both are removed, and the job ends with 0.
# SECONDS: 300
export FERRY_HOLD_POINTS=$PWD/points
mkdir -m 777 "$FERRY_HOLD_POINTS"
. "$CASES/files.bash"
make_site 3
on $N0 'mkdir run; cd run; echo input >first; mkdir $(seq 100 699); for part in $(seq 100 699); do : >$part/input; done'
start_job -n 1 --spares 2 --rejoin manual
rank 0 true
must_drain $N0 --to $N1
mark() { rank 0 "echo $1 >mark"; comes_true 60 "grep -qx $1 mark" || fail "set-up: no early copy comes"; }
at_home 'touch first 699/input'
sleep 5 # a slow exchange of two nodes' clocks makes a removal's time earlier
mark 1
rank 0 'rm 699/input'
mark 2
touch "$FERRY_HOLD_POINTS/source.freeze"
ferry move 0 --to $N2 --method stop-and-copy >>"$DRAINS" 2>&1 &
await 60 test -e "$FERRY_HOLD_POINTS/source.freeze.held" || fail "set-up: the move does not come to its freeze"
rank 0 'rm first'
rm "$FERRY_HOLD_POINTS/source.freeze.held"
wait $! || fail "set-up: the move failed: $(drain_complaint)"
end_job
((JOB_STATUS == 0)) && at_home 'test ! -e first; test ! -e 699/input' || fail "status $JOB_STATUS: $(said 3)"
ok
