# A job ends with a conflict, which its launcher reports. A kept copy holds its record open, and the nodes reboot.
# Rule (store-records.md): a conflict is reported once. In a control run the launcher is killed, so it is the first `ferry recover` that reports it.
. "$CASES/store.bash"
make_site 2
on $N0 'mkdir run; echo begun >run/log'
start_job -n 1 --spares 1 --rejoin manual
rank 0 true
must_drain $N0 --deadline 120
rank 0 'echo rank >>log'
on $N0 'echo script >>run/log'
if control; then
  await 10 has_record
  kill -KILL $JOB
  touch "$ORDERS/stop"
  await 20 on $N1 'ls .ferry-store-*/kept >/dev/null 2>&1' || fail "set-up: no copy is kept"
  kill_nodes $N0 $N1
  ! recover && [[ $SAID == *"another version"* ]] || fail "recover exited $RECOVER_STATUS: $SAID"
else
  end_job
  ((JOB_STATUS == 125)) && grep -q 'keeps a copy' "$ERR" || fail "set-up: status $JOB_STATUS: $(tail -1 "$ERR")"
fi
kill_nodes $N0 $N1
recover || fail "recover exited $RECOVER_STATUS: $SAID"
ok
