# A detached job ends while its drained first node is off. `ferry recover` runs then, and again when the node is back.
# Rule: the second brings the file home, or exits 1. In a control run there is only the second.
. "$CASES/store.bash"
make_site 2
job_runs() { :; }
leave_store --detach
switch_off $N0
touch "$ORDERS/stop"
await 30 grep -q "stay in their store" "$FERRY_HOME/logs/$N1.log" || fail "set-up: no return was tried"
control || recover
connect $N0
sleep 5
! recover || [[ $(at_home) == "day 18" ]] || fail "recover exited 0 with \"$(at_home)\" at home: $SAID"
ok
