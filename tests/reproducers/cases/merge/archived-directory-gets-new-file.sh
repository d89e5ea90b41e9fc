# MUST MOVE: a moved rank archives a directory and makes it anew. The script then stages the next input there.
# Rule: the drain succeeds, the job ends with 0, and the output and the first node's files are those of a run without ferry.
. "$CASES/steps.bash"
rank 'mkdir run; echo "day 1" >run/out'
move_on
rank 'mv run run.1; mkdir run'
script 'echo forcing >run/forcing.2'
must_come_home
