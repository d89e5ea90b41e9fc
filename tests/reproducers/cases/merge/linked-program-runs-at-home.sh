# MUST MOVE: a moved rank patches a program that has two names, and the script runs it at the job's end.
# Rule: the drain succeeds, the job ends with 0, and the output and the first node's files are those of a run without ferry.
. "$CASES/steps.bash"
script 'cp /bin/sleep tool; ln tool tool2'
rank true
move_on
rank 'echo x >>tool'
script './tool 100 & sleep 0.2'
must_come_home
