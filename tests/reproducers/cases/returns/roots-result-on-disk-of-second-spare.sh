# /scratch is a plain directory on two machines, and a disk of its own on the third. A job of root's works in /scratch/run, and copies its result to /scratch/results after two drains.
# Rule (local-files.md): the result is on the node where the rank began, or ferry says where it is and does not exit 0. In a control run it is a plain directory on all.
AS_USER=0
. "$CASES/machines.bash"
make_machines 3
control || inside $N2 mount -t tmpfs own /scratch
on $N0 'mkdir /scratch/run'
WORK=/scratch/run start_job -n 1 --spares 2 "${SHARED[@]}"
rank 0 'echo "day 9" >field'
must_drain $N0 --to $N1
must_drain $N1 --to $N2
rank 0 'echo "day 18" >field; mkdir -p ../results; cp field ../results/'
end_job
[[ $(on $N0 'cat /scratch/results/field') == "day 18" ]] || { ((JOB_STATUS != 0)) && grep -q /scratch/results "$ERR"; } ||
  fail "the job ended with $JOB_STATUS, and the first node has no result; ferry names it $(grep -c /scratch/results "$ERR") times"
ok
