# The first node serves its own disk to the others, as the head of a small cluster does. Rank 0 moves from there, and then writes a file that rank 1 reads.
# Rule: rank 1 reads the new version, or the move is refused. In a control run rank 1 moves instead.
. "$CASES/disks.bash"
need bindfs
mkdir exported
mount -t tmpfs -o mode=755,uid=$OWNER exported exported
mount_disk() {
  mkdir exported/lost+found
  [[ $1 == "$N0" ]] && { inside "$1" mount --bind "$TOP/exported" "$DISK"; return; }
  inside "$1" bindfs -o attr_timeout=0,entry_timeout=0 "$TOP/exported" "$DISK"
}
make_site 3
on $N0 'mkdir run'
start_job -n 2 --spares 1 "${ACCEPT_FUSE[@]}"
rank 0 'echo "day 1" >boundary'
rank 1 'grep -q "day 1" boundary'
ferry move "$(control && echo 1 || echo 0)" --to $N2 >>"$DRAINS" 2>&1
DRAIN_STATUS=$?
rank 0 'echo "day 2" >boundary; sync boundary'
rank 1 "cat boundary >'$TOP/read'"
must_end_well
[[ $(<read) == "day 2" ]] || fail "move $DRAIN_STATUS, job 0, but rank 0 has synced \"day 2\", and rank 1 then reads \"$(<read)\""
ok
