# MUST NOT HARM: a rank has written a file by a raw system call, in a local directory that it has not otherwise used.
# Rule: it finds the file after a drain, or the drain exits 1.
build
. "$CASES/own_disks.bash"
start -n 2 ./program
drain 1
finish
must_not_harm found
