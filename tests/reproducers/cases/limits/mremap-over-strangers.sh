# MUST MOVE: mremap spans two mappings that the kernel keeps apart, and so fails.
# Rule: the drain succeeds, and the job ends with 0 and the undisturbed output.
build
start -n 2 ./program
drain 1
finish
must_move "rank "{0,1}" cannot grow"
