# Job a has moved to a node. Job b, which began there and has moved too, ends, and its small result comes home. Job a then empties its own working directory.
# Rule: b's result, which no rank of a could have seen without moves, is still there. In a control run a empties its directory before b ends.
. "$CASES/disks.bash"
make_site 3
for node in $N0 $N1; do on $node 'mkdir run'; done
install -d -o $OWNER orders-a orders-b
declare -A launchers
choose() { ORDERS=$TOP/orders-$1 JOB=${launchers[$1]:-}; }
choose b; HOSTS=$N1,$N2; start_job -n 1 --spares 1 --job b; launchers[b]=$JOB
rank 0 'echo "day 1" >result.b'
must_drain $N1 --job b
choose a; HOSTS=$N0,$N1; start_job -n 1 --spares 1 --job a; launchers[a]=$JOB
rank 0 'echo scratch >work.a'
must_drain $N0 --job a
control && rank 0 'rm -f ./*'
choose b; rank 0 'echo "day 9" >result.b'
must_end_well
on $N1 'grep -q "day 9" run/result.b' || fail "set-up: b's result has not come home"
sleep 2
choose a
control || rank 0 'rm -f ./*'
must_end_well
for node in $N0 $N1 $N2; do on $node 'grep -rq "day 9" .' && ok; done
fail "both jobs ended with 0, and b's result is on no node"
