# A first node is replaced by a machine on which another job of the user runs, in a directory of the same path. The first job ends.
# Rule (store-records.md, patching.md): files get no name that another job uses there. In a control run that machine stands in for a node that is gone.
. "$CASES/store.bash"
make_site 3
on $N2 'mkdir run; echo "other input" >run/restart'
"${AS[@]}" mkdir other
HOSTS=$N2 ORDERS=$TOP/other start_job --job other -n 1
other=$JOB
ORDERS=$TOP/other rank 0 true
on $N0 'mkdir run'
HOSTS=$N0,$N1
! control || HOSTS=$N0,$N2
start_job --job model -n 1 --spares 1 --rejoin manual
rank 0 true
must_drain --job model $N0
rank 0 'echo "day 18" >restart'
switch_off $N0
control || ferry replace --job model $N0 $N2 >>"$DRAINS" 2>&1 || fail "set-up: $(drain_complaint)"
end_job
JOB=$other ORDERS=$TOP/other
rank 0 'cat restart'
end_job
must_be_right "other input"
