# MUST MOVE: a moved rank changes a file and its mode. The script holds the file open for writing, and changes another bit.
# Rule: the drain succeeds, the job ends with 0, and the output and the first node's files are those of a run without ferry.
. "$CASES/steps.bash"
script 'exec 5>>log; echo begun >&5'
rank true
move_on
rank 'echo private >>log; chmod o-r,u-w log'
script 'chmod g+x log'
job_ends
script 'echo ended >&5'
must_come_home
