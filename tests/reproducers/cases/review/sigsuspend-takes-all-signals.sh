# MUST MOVE: a thread waits in sigsuspend during the drain. After it, three queued signals come.
# Rule: the mask from before the call is back when the first handler returns, so each call takes one.
build
start -n 2 ./program
drain 1
finish
must_move "rank "{0,1}": sum 111"
