# The first node serves /scratch, a plain directory, to the spare. A job of root's works in /scratch/run, and writes in /scratch/output.
# Rule (local-files.md): MUST MOVE. Both nodes see the same files. In a control run /scratch is a disk of its own on the server.
AS_USER=0
. "$CASES/machines.bash"
. "$CASES/served.bash"
make_machines 2
control && inside $N0 mount -t tmpfs own /scratch
serve $N0 $N1
on $N0 'mkdir /scratch/run /scratch/output'
WORK=/scratch/run start_job -n 1 --spares 1 "${SHARED[@]}" "${ACCEPT_FUSE[@]}"
rank 0 'echo "day 9" >../output/log'
ferry drain $N0 >>"$DRAINS" 2>&1 || fail "the drain exited with $?: $(drain_complaint)"
rank 0 'cat ../output/log; echo "day 18" >>../output/log'
end_job
[[ $(on $N0 'xargs </scratch/output/log') == "day 9 day 18" ]] || fail "the first node lacks the result"
must_not_harm "day 9"
