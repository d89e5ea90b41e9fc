# MUST NOT HARM: a rank has written a file by a raw system call, and that file's server does not answer during the drain.
# Rule: the drain says that the node may lose power only if the server has the data.
build raw-write-not-synced.c
. "$CASES/silent_server.bash"
start -n 2 ./program
drain_while_silent closed
finish
must_not_harm
