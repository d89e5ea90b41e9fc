# MUST MOVE: a moved rank archives a directory that holds a --same-everywhere one, and makes it anew. Nobody changes anything at home.
# Rule: the drain succeeds, the job ends with 0, and the output and the first node's files are those of a run without ferry.
. "$CASES/steps.bash"
same_everywhere run/input
rank 'echo 1 >run/out'
move_on
rank 'mv run run.1; mkdir run; echo 2 >run/out'
must_come_home
