# MUST MOVE: two timers have raised one signal, which is blocked: one for the main thread and one for the process.
build
start -n 2 ./program
drain 1
finish
must_move "rank "{0,1}": 2 signals"
