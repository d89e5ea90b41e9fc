# MUST MOVE: a moved rank copies the script's log with its time, and empties it. The script goes on writing after the job.
# Rule: the drain succeeds, the job ends with 0, and the output and the first node's files are those of a run without ferry.
. "$CASES/steps.bash"
script 'exec 5>>log; echo "run 1" >&5'
rank true
move_on
rank 'cp -p log log.1; : >log'
job_ends
script 'echo "run 2" >&5'
must_come_home
