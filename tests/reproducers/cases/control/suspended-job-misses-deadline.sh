# MUST MOVE: Ctrl-Z has stopped the job, and one of its nodes gets a drain with a deadline. The job is then continued.
. "$CASES/control.inc"
build idle.c
start -n 2 ./program
sleep 1
kill -TSTP $JOB
sleep 2
drain 1 --deadline 30 --timeout 40
kill -CONT $JOB
finish
must_move "${BOTH[@]}"
