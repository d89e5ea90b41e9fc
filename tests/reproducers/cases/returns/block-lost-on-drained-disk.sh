# A block of a synced output is zeroed on the drained node's disk. Size and times stay, and so does the page cache.
# The good version must come home, and the status must not be 0 while the bad one has the name.
. "$CASES/site.bash"
make_site 2
on $N0 'mkdir run'
start_job -n 1 --spares 1
rank 0 'echo "nine days" >history; sync -f .'
must_drain $N0
offset=$(grep -abo "nine days" "$SCRATCH/disk-$N0" | cut -d: -f1)
[[ $offset ]] || fail "set-up: the output is not on the disk"
control || dd if=/dev/zero of="$SCRATCH/disk-$N0" bs=1 seek="$offset" count=9 conv=notrunc status=none
end_job
unmount_disk $N0
mount_disk $N0
on $N0 'grep -rq "nine days" run' || fail "status $JOB_STATUS, and the good version is gone"
((JOB_STATUS != 0)) || on $N0 'grep -q "nine days" run/history' || fail "status 0 with the bad version"
ok
