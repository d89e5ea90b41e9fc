# MUST MOVE: a rank is frozen in large calls of getrandom(), readv() of /dev/urandom and copy_file_range().
# Rule: the drain succeeds, and the job ends with 0 and the undisturbed output.
build
start -n 2 ./program
drain 1
finish
must_move "0 short calls"{,,}
