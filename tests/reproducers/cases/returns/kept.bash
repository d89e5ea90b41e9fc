# A job writes "day 18" on N1, and ends while a health command has closed its first node, N0. So N1 keeps a copy.
AS_USER=0
. "$CASES/store.bash"
make_site 2
on $N0 'mkdir run; echo "day 0" >run/restart; sync -f .'
on $N1 'mkdir run'
cp "$SCRATCH/disk-$N0" "$SCRATCH/image"
start_job -n 1 --spares 1 --health-period 1 --health-command "! test -e $TOP/sick-\$FERRY_NODE"
rank 0 true
touch "$TOP/sick-$N0"
is_drained() { [[ $(status nodes 0 state) == drained ]]; }
await 40 is_drained || fail "set-up: the node is not drained: $(complaint)"
rank 0 'echo "day 18" >restart; sync -f .'
end_job
((JOB_STATUS == 0)) && grep -q 'keeps a copy' "$ERR" || fail "set-up: status $JOB_STATUS: $(tail -1 "$ERR")"
