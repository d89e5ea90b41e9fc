# MUST MOVE: a rank renames the script's log and working directory on each of three nodes.
# Rule: the drain succeeds, the job ends with 0, and the output and the first node's files are those of a run without ferry.
. "$CASES/steps.bash"
script 'mkdir run; cd run; exec 5>>log; echo begun >&5'
rank true
move_on
rank 'mv run run.1; mv run.1/log run.1/log.1; mkdir run'
move_on
rank 'mv run.1 run/old; echo more >>run/old/log.1'
move_on
rank 'mv run/old/log.1 run/old/log.2; echo new >run/old/log.1'
job_ends
script 'echo ended >&5; cat log.1 log.2'
must_come_home
