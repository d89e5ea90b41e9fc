# MUST MOVE: the script adds the first line to an empty log in a directory. A moved rank then archives that directory, and makes it anew.
# Rule: the drain succeeds, the job ends with 0, and the output and the first node's files are those of a run without ferry.
. "$CASES/steps.bash"
script 'mkdir run; : >run/script.log'
rank 'echo 1 >run/out; mkdir run/sub; echo 2 >run/sub/x; chmod 750 run'
move_on
script 'echo hello >>run/script.log'
rank 'mv run run.1; mkdir run; echo 2 >run/out'
must_come_home
