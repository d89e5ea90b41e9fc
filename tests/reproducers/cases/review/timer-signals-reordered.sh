# MUST MOVE: three timers with one real-time signal have expired, and their signals wait in the queue.
# Rule: they come in the order in which they were raised.
build
start -n 2 ./program
drain 1
finish
must_move "rank "{0,1}": 1 2 3"
