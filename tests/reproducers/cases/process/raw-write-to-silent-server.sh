# MUST NOT HARM: a rank has written a file by a raw system call, and that file's server does not answer during the drain.
# Rule: the drain does not say that the node may lose power.
build raw-write-not-synced.c
. "$CASES/silent_server.bash"
start -n 2 ./program
drain_while_silent
finish
must_not_harm
