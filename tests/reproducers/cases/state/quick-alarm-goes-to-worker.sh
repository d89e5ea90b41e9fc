# MUST NOT HARM: a rank's main thread waits for a quick timer, beside idle worker threads. The rank moves 30 times.
# Rule: an alarm that comes just as a move lets the threads go runs its handler in the main thread, as every other one does.
. "$CASES/moves.bash"
build
start -n 2 ./program
move_often 30
finish
must_not_harm "0 alarms went to a worker"
