# Another job's file has travelled with a rank. Their first node returns with an empty disk, and that job writes its file anew.
# Rule (limits.md): a prolog's copy over the rank's output leaves the same traces. So both versions stay, and the status is 125. A control run has no drain.
. "$CASES/site.bash"
make_site 2
on $N0 'mkdir run other'
start_job -n 1 --spares 1 --rejoin manual
rank 0 true
on $N0 'echo "day 1" >other/restart'
control || { must_drain $N0; switch_off $N0; unmount_disk $N0; make_disk "$SCRATCH/disk-$N0"; mount_disk $N0; connect $N0; }
on $N0 'mkdir -p other; echo "day 2" >other/restart'
rank 0 'echo result >result'
end_job
found="$JOB_STATUS $(on $N0 'cat run/result other/restart*' | xargs)"
control && wanted="0 result day 2" || wanted="125 result day 2 day 1"
[[ $found == "$wanted" ]] || fail "the job ended with $JOB_STATUS, and the node has $(on $N0 'grep -r . .')"
ok
