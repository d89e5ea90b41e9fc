# A drained node comes back with an earlier image of its disk: once with a new agent, and once under the one that has stayed.
# What the rank had synced before the drain must have its name again.
. "$CASES/site.bash"
make_site 2
for agent in new stayed; do
  on $N0 'rm -rf run; mkdir run'
  start_job -n 1 --spares 1 --rejoin manual
  rank 0 'echo "day 1" | tee restart >replaced; sync -f .; sleep 0.05'
  cp "$SCRATCH/disk-$N0" "$SCRATCH/image"
  rank 0 'echo "day 9" | tee restart history >next; mv next replaced; sync -f .'
  must_drain $N0
  [[ $agent == stayed ]] || switch_off $N0
  unmount_disk $N0
  control || cp "$SCRATCH/image" "$SCRATCH/disk-$N0"
  mount_disk $N0
  connect $N0
  end_job
  found=$(on $N0 'cd run; cat restart replaced history')
  [[ $JOB_STATUS == 0 && $found == $'day 9\nday 9\nday 9' ]] || fail "agent $agent: status $JOB_STATUS with $found"
done
ok
