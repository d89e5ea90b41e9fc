# A job rotates its restart file, and a copy is kept. The user goes back to the older file, and a later run adds to it.
# Rule: `--drop-copies` leaves that run's file its name, or reports a conflict. A control run goes back by a copy.
. "$CASES/store.bash"
make_site 2
on $N0 'mkdir run; echo "day 0" >run/restart; sync -f .'
on $N1 'mkdir run'
start_job -n 1 --spares 1 --health-period 1 --health-command "! test -e $TOP/sick-\$FERRY_NODE"
rank 0 true
touch "$TOP/sick-$N0"
is_drained() { [[ $(ferry status --json | python3 -c 'import json, sys; print(json.load(sys.stdin)["nodes"][0]["state"])') == drained ]]; }
await 40 is_drained || fail "set-up: the node is not drained: $(complaint)"
rank 0 'mv restart restart.old; echo "day 18" >restart; sync -f .'
end_job
((JOB_STATUS == 0)) && grep -q 'keeps a copy' "$ERR" || fail "set-up: status $JOB_STATUS: $(tail -1 "$ERR")"
go_back=mv
! control || go_back=cp
on $N0 "cd run; $go_back restart.old restart; echo 'day 30' >>restart"
recover --drop-copies || ok
on $N0 'grep -q "day 30" run/restart' || fail "recover exited 0, but the restart file has gone back from day 30 to \"$(at_home)\": $SAID"
ok
