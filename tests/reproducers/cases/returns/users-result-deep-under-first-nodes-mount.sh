# The first node has a FUSE mount at /scratch. The spare has a bare mount point of root's, with an old directory of the user's in it. An ordinary user's rank writes its result there after a drain.
# Rule (local-files.md): the write fails, and leaves nothing on the spare. In a control run the rank has not moved, and the write succeeds.
AS_USER=1
need bindfs
. "$CASES/machines.bash"
make_machines 2
inside $N0 sh -ec "install -d -o $OWNER /var/export/users/me; bindfs /var/export /scratch"
inside $N1 sh -ec "chmod 755 /scratch; install -d -o $OWNER /scratch/users/me"
WORK=/var/tmp start_job -n 1 --spares 1 "${SHARED[@]}" "${ACCEPT_FUSE[@]}"
rank 0 :
control || must_drain $N0
rank 0 '(echo "day 18" >/scratch/users/me/result) 2>&1 | grep -o "Read-only file system" || true'
end_job
control && must_be_right
! inside $N1 test -e /scratch/users/me/result || fail "the job ended with $JOB_STATUS, and its result is on the spare"
must_move "Read-only file system"
