# MUST MOVE: a rank with a soft limit of 2 s of CPU time uses 4.8 s.
# Rule: SIGXCPU comes at 2, 3 and 4 s, and at no other time.
build
start -n 2 ./program
drain 1
finish
must_move "rank "{0,1}": 3 warnings"
