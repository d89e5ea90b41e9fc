# The first node has a second disk with one old file, as a cloud machine has at /mnt. The job never uses it. The spare has no such disk, and the directory is empty there.
# Rule: MUST MOVE, as the dry run says. In a control run the spare's directory has a file.
. "$CASES/site.bash"
make_site 2
mkdir mnt
make_disk "$SCRATCH/extra" && inside $N0 mount -o loop "$SCRATCH/extra" "$TOP/mnt"
inside $N0 rmdir "$TOP/mnt/lost+found"
chown $OWNER mnt
! control || touch mnt/any
on $N0 "mkdir run; echo 'This disk is temporary.' >'$TOP/mnt/README'"
start_job -n 1 --spares 1 --rejoin manual
rank 0 true
ferry drain $N0 --dry-run >>"$DRAINS" 2>&1
dry=$?
ferry drain $N0 >>"$DRAINS" 2>&1 || fail "the dry run exited $dry, and the drain was $(drain_complaint)"
end_job
must_be_right
