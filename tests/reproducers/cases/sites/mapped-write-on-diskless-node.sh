# Nodes without a disk have an overlay on a tmpfs. After a drain the rank updates its restart file through a mapping, and syncs it.
# Rule: the first node has that version after the job. A control run has a plain tmpfs.
. "$CASES/disks.bash"
KIND=overlay-on-tmpfs
control && KIND=tmpfs
make_site 2
on $N0 'mkdir run'
start_job -n 1 --spares 1
rank 0 'echo "day 1" >restart; mkdir output; head -c 30M /dev/urandom >output/history'
must_drain $N0
rank 0 "/usr/bin/python3 - restart <<'END'
$(<"$OWN_CASES/next_day.py")
END"
rank 0 'grep -q "day 2" restart'
must_end_well
found=$(on $N0 'cat run/restart')
[[ $found == "day 2" ]] || fail "status 0, but the first node has \"$found\", and the spare has [$(on $N1 'ls -A')]"
ok
