# A detached job ends while its drained first node is off, and `ferry recover` runs then. The node is back before `ferry attach`.
# Rule: if that exits 0, the file is at home. In a control run there is no `ferry recover`.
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
! ferry attach 2>>"$ERR" || [[ $(at_home) == "day 18" ]] || fail "attach exited 0 with \"$(at_home)\" at home: $(tail -1 "$ERR")"
ok
