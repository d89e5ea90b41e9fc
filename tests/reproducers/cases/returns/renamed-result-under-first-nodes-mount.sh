# The first node has a FUSE mount at /scratch. The spare has a bare mount point that cannot be listed, with an old directory of the user's in it. After a drain the rank writes its result there by a draft and a rename.
# Rule (local-files.md): the write fails, or the job ends with 125 and names the result. A control run has no drain.
AS_USER=1 result=${result:-/scratch/users/me/result}
: "${WRITE:=echo day 18 >draft && mv draft result}"
need bindfs
. "$CASES/machines.bash"
make_machines 2
inside $N0 sh -ec "install -d -o $OWNER /var/export/users/me; bindfs /var/export /scratch"
inside $N1 sh -ec "install -d -o $OWNER /scratch/users/me; chmod 711 /scratch"
WORK=/var/tmp start_job -n 1 --spares 1 "${SHARED[@]}" "${ACCEPT_FUSE[@]}"
rank 0 :
control || must_drain $N0 --accept mounts
rank 0 "cd /scratch/users/me; ($WRITE) 2>/dev/null || true"
end_job
inside $N1 test -e $result || must_move
((JOB_STATUS == 125)) && grep -q $result "$ERR" || fail "the job ended with $JOB_STATUS, and its result is on the spare"
ok
