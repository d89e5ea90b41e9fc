# The spare serves /scratch, a plain directory, to the first node. A job of root's works there, and writes its result there after a drain.
# Rule (local-files.md): MUST MOVE. The result is where all nodes see it, so the job exits 0. In a control run /scratch is a disk of its own on the server.
AS_USER=0
. "$CASES/machines.bash"
. "$CASES/served.bash"
make_machines 2
control && inside $N1 mount -t tmpfs own /scratch
serve $N1 $N0
on $N1 'mkdir /scratch/run'
WORK=/scratch/run start_job -n 1 --spares 1 "${SHARED[@]}" "${ACCEPT_FUSE[@]}"
rank 0 'echo "day 9" >log'
must_drain $N0
rank 0 'cat log; echo "day 18" >result'
end_job
[[ $(on $N0 'cat /scratch/run/result') == "day 18" ]] || fail "the first node lacks the result"
((JOB_STATUS == 0)) || fail "the first node has the result, but the job ended with $JOB_STATUS: $(grep -A1 succeeded "$ERR")"
must_not_harm "day 9"
