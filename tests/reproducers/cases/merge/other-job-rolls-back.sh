# Two jobs of one node work in a directory each, and both have moved. One goes back to its earlier restart file, and ends.
# The other has never used that file, and must end with 0.
. "$CASES/site.bash"
make_site 3
on $N0 "mkdir run"
install -d -o $OWNER orders-a orders-b
declare -A launchers
choose() { ORDERS=$TOP/orders-$1 JOB=${launchers[$1]:-}; }
begin() { choose $1; start_job -n 1 --spares 2 --job $1 "${@:2}"; launchers[$1]=$JOB; }
begin a
rank 0 'mkdir a; echo result >a/out'
begin b
rank 0 'mkdir b; echo "day 1" >b/restart.old; sleep 1; echo "day 2" >b/restart'
if ! control; then
  ferry drain $N0 --job a --to $N1 >>"$DRAINS" 2>&1
  must_drain $N0 --job b --to $N2
fi
rank 0 'mv b/restart.old b/restart'
end_job
choose a
end_job
((JOB_STATUS == 0)) || fail "job a ended with $JOB_STATUS: $(grep -m1 'both are kept' "$ERR")"
ok
