# A rank that is back on its first node has early copies of its output beside it. Other work then fills most of the disk.
# Rule (early-copies.md): the copies give their room back, ferry names them, and all output comes at the job's end.
. "$CASES/files.bash"
DISK_SIZE=128M make_site 2
on $N0 'mkdir run'
start_job -n 1 --spares 1 --rejoin manual
rank 0 true
must_drain $N0
{ ferry undrain $N0 && ferry move 0 --to $N0; } >>"$DRAINS" 2>&1 || fail "set-up: the rank does not come back: $(drain_complaint)"
rank 0 'yes | head -c 4M >draft; mv draft out'
comes_true 40 'test -e out' || fail "set-up: no early copy"
on $N0 'fallocate -l 90M other-work'
comes_true 40 'test ! -e out' || fail "the copy keeps its room"
await 20 grep -q "run/out (ranks there need its room)" "$ERR" || fail "ferry does not name it: $(said)"
end_job
((JOB_STATUS == 0)) && at_home 'yes | head -c 4M | cmp - out' || fail "status $JOB_STATUS, and the node has $(at_home 'ls -l')"
ok
