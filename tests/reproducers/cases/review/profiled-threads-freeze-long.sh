# MUST MOVE: each of 224 threads has a profiler's timer of 100 Hz on its own CPU clock.
# Rule: the rank, which has little memory, stands still for under 2 s.
build
start -n 2 ./program
drain 1
sleep 0.5
finish
must_move "rank "{0,1}": no long pause"
