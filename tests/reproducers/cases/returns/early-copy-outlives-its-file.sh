# A rank makes a marker, of which its first node gets an early copy. That node is off when the rank removes the marker and the job ends.
# Rule (early-copies.md): no job begins on the node until the copy has been removed, which the launch of another program does itself. In a control run the node stays on.
. "$CASES/early.bash"
make_site 2
on $N0 'mkdir run; echo grid >run/grid'
start_job -n 1 --spares 1 --rejoin manual
rank 0 true
must_drain $N0
rank 0 'echo 1 >running'
await_at_home running 1
control || switch_off $N0
rank 0 'rm running'
end_job
connect $N0
seen=$(ferry run --launcher ssh --ssh "$SCRATCH/ssh" --host $N0 -n 1 ls "$DISK/run" 2>>"$ERR") || fail "the next job has failed: $(tail -1 "$ERR")"
[[ $seen == grid ]] || fail "a job has begun beside the marker: $seen"
recover || fail "recover exited $RECOVER_STATUS: $SAID"
[[ $(files_at_home) == "./run/grid:grid " ]] || fail "the node has $(files_at_home)"
ok
