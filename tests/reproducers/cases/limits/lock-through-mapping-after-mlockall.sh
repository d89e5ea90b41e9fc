# MUST MOVE: a rank that locks its future memory has two files open and mapped. After the drain it locks and closes them.
# Rule: the drain succeeds, and the job ends with 0 and the undisturbed output.
build
start -n 2 ./program
drain 1
finish
must_move "private: held" "shared: held"
