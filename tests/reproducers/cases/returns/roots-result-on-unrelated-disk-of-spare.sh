# /scratch is a plain directory on the first machine, and a disk of its own on the spare. A job of root's works in /var/tmp, and copies its result to /scratch after a drain.
# Rule (local-files.md): the result is on the node where the rank began, or ferry says where it is and does not exit 0. In a control run it is a plain directory on both.
AS_USER=0
. "$CASES/machines.bash"
make_machines 2
control || inside $N1 mount -t tmpfs own /scratch
WORK=/var/tmp start_job -n 1 --spares 1 "${SHARED[@]}"
rank 0 'echo "day 9" >field'
must_drain $N0
rank 0 'echo "day 18" >field; cp field /scratch/result'
end_job
[[ $(on $N0 'cat /scratch/result') == "day 18" ]] || { ((JOB_STATUS != 0)) && grep -q /scratch/result "$ERR"; } ||
  fail "the job ended with $JOB_STATUS, and the first node has no result; ferry names it $(grep -c /scratch/result "$ERR") times"
ok
