# Under standing agents, a job ends while a deadline has closed its first node, so the spare keeps a copy. The node is reclaimed, and the user at once gives `ferry recover --gone`, as ferry has said.
# Rule (files-go-home.md): that gives the files their names beside the copy. In a control run the spare's agent is restarted first.
. "$CASES/standing.bash"
make_site 2
use_standing_agents
on $N0 'mkdir run'
start_job --host $HOSTS -n 1 --spares 1
rank 0 true
must_drain $N0 --deadline 120
rank 0 'echo 42 >result; sync -f .'
end_job
grep -q 'keeps a copy' "$ERR" || fail "set-up: no copy is kept"
switch_off $N0
! control || { kill_nodes $N1; start_agent $N1; }
recover --gone $N0 && ! on $N1 'test -s run/result' && fail "recover exited 0, and the result has its name on no node: $SAID"
ok
