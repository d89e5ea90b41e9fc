# A detached job's drained first node reboots, and somebody writes a file there that the rank writes too. The job ends, and waits for its launcher.
# Rule: `ferry recover` brings the result home, and `ferry attach` still tells of the conflict. In a control run the node does not reboot.
. "$CASES/store.bash"
make_site 2
job_runs() { :; }
leave_store --detach
control || kill_nodes $N0
rank 0 'echo rank >notes'
on $N0 'echo user >run/notes'
touch "$ORDERS/stop"
await 30 grep -qE "stay in their store|have their real names" "$FERRY_HOME/logs/$N1.log" || fail "set-up: no return was tried"
recover
[[ $(at_home) == "day 18" ]] || fail "recover exited $RECOVER_STATUS with \"$(at_home)\" at home: $SAID"
ferry attach 2>>"$ERR"
status=$?
((status == 125)) && grep -q 'both are kept' "$ERR" || fail "attach exited $status: $(tail -1 "$ERR")"
must_have_no_record
ok
