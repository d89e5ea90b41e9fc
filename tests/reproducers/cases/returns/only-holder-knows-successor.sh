# In a job with no launcher and no watch, a command on the spare replaces the drained first node. The job is later killed.
# Rule (patching.md): `ferry recover` on the host of the launch brings the files to the successor. In a control run nothing is replaced.
. "$CASES/own-homes.bash"
on $N2 'mkdir run'
leave_store --detach
home=$N0
control || { home=$N2; replace_from $N1 $N0; }
await 10 eval 'control || inside $N1 grep -rq former "$FERRY_HOME/returns"' || fail "set-up: the spare has not noted it"
kill_nodes $N0 $N1 $N2
recover && [[ $(on $home 'cat run/restart') == "day 18" ]] || fail "recover exited $RECOVER_STATUS, and $home may lack the result: $SAID"
must_have_no_record
ok
