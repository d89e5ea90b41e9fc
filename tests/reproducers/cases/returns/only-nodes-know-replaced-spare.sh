# In a job with no launcher and no watch, a command on the first node replaces the spare, and drains onto the new one. The job is later killed.
# Rule (store-records.md): `ferry recover` on the host of the launch finishes the return. In a control run nothing is replaced.
. "$CASES/own-homes.bash"
on $N0 'mkdir run; echo "day 0" >run/restart; sync -f .'
start_job -n 1 --spares 1 --rejoin manual --detach
rank 0 true
control || { must_drain $N1; replace_from $N0 $N1; }
inside $N0 "${AS[@]}" "$FERRY" drain $N0 >>"$DRAINS" 2>&1 || fail "set-up: $(drain_complaint)"
rank 0 'echo "day 18" >restart; sync -f .'
kill_nodes $N0 $N1 $N2
must_recover
ok
