# MUST MOVE: long before the drain, a thread was cancelled while it walked a directory tree.
# Rule: the drain succeeds, and the job ends with 0 and the undisturbed output.
build
start -n 2 ./program
drain 1 --timeout 10
finish
must_move cancelled cancelled
