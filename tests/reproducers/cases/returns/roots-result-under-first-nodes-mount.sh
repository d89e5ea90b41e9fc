# The first node has a FUSE mount at /scratch. The spare has a plain directory there, with a note from the administrator, and serves nothing. A job of root's writes its result there after a drain.
# Rule (local-files.md): the drain is refused, or ferry names the file and does not exit 0. In a control run there is no note.
AS_USER=0
need bindfs
. "$CASES/machines.bash"
make_machines 2
inside $N0 sh -ec 'mkdir /var/export; bindfs /var/export /scratch'
control || on $N1 'echo "not mounted" >/scratch/NOTE'
sleep 1
WORK=/var/tmp start_job -n 1 --spares 1 "${SHARED[@]}" "${ACCEPT_FUSE[@]}" ${MORE:-}
rank 0 :
ferry drain $N0 >>"$DRAINS" 2>&1
rank 0 'echo "day 18" >/scratch/result'
end_job
[[ $(on $N0 'cat /scratch/result') == "day 18" ]] || { ((JOB_STATUS != 0)) && grep -q /scratch/result "$ERR"; } ||
  fail "the job ended with $JOB_STATUS, and the first node has no result; ferry names it $(grep -c /scratch/result "$ERR") times"
ok
