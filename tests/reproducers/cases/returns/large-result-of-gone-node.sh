# A first node is silent at the job's end, the spare has no room for a second copy of a large result, and the user then calls that node gone.
# Rule (store-records.md): `ferry recover --gone` gives all files their names on the spare. In a control run the large file is input, which gets its name at the job's end.
. "$CASES/store.bash"
make_site 2
on $N0 'mkdir run'
large='yes first | head -c 30M >large'
! control || { on $N0 "cd run; $large"; sleep 1; }
start_job -n 1 --spares 1 --rejoin manual
rank 0 true
must_drain $N0
rank 0 'echo "day 18" >restart'
control || rank 0 "$large"
switch_off $N0
end_job
! control || { ((JOB_STATUS == 0)) && on $N1 'test -s run/large'; } || fail "the job ended with $JOB_STATUS: $(complaint)"
recover --gone $N0 || fail "recover exited $RECOVER_STATUS: $SAID"
on $N1 'grep -qx "day 18" run/restart; yes first | head -c 30M | cmp - run/large' || fail "the spare has $(on $N1 'ls run'): $SAID"
! on $N1 'ls -d .ferry-store-*' || fail "the store stays"
ok
