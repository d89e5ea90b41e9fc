# /scratch is a plain directory on two machines, and a disk of its own on the first spare. A job of root's writes a result there, and that spare is drained.
# Rule (local-files.md): the drain is refused by the file's name, or the result comes to the node where the rank began. In a control run the rank writes nothing there.
AS_USER=0
. "$CASES/machines.bash"
make_machines 3
inside $N1 mount -t tmpfs own /scratch
WORK=/var/tmp start_job -n 1 --spares 2 "${SHARED[@]}"
rank 0 'echo "day 9" >field'
must_drain $N0 --to $N1
control || rank 0 'cp field /scratch/result'
ferry drain $N1 --to $N2 >>"$DRAINS" 2>&1
DRAIN_STATUS=$?
end_job
control && must_move
[[ $(on $N0 'cat /scratch/result') == "day 9" ]] ||
  { ((DRAIN_STATUS == 1 && JOB_STATUS == 125)) && grep -q /scratch/result "$DRAINS" && grep -q /scratch/result "$ERR"; } ||
  fail "the drain exited with $DRAIN_STATUS and the job with $JOB_STATUS, and the first node has no result"
ok
