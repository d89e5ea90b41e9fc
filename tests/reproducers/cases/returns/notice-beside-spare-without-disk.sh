# The first node has a second disk with one old file, which the job never uses. The spare has an empty directory there. The first node gets a notice of 20 s, and then loses power.
# Rule (deadlines.md): the node is empty in time. In a control run the spare's directory has a file.
. "$CASES/site.bash"
make_site 2
mkdir mnt
make_disk "$SCRATCH/extra" && inside $N0 mount -o loop "$SCRATCH/extra" "$TOP/mnt"
inside $N0 rmdir "$TOP/mnt/lost+found"
chown $OWNER mnt
! control || touch mnt/any
on $N0 "mkdir run; echo 'This disk is temporary.' >'$TOP/mnt/README'"
start_job -n 1 --spares 1 --rejoin manual --notice 20 --health-period 1 --health-command "test ! -e '$TOP/notice-'\$(hostname)"
rank 0 true
ferry drain $N0 --dry-run >>"$DRAINS" 2>&1 || { ! control && ok; fail "set-up: the dry run failed"; }
touch notice-n0
sleep 20
kill_nodes $N0
try_rank 0 true || fail "the dry run exited 0, and the job was lost: $(tail -1 "$ERR")"
ok
