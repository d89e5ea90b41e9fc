# MUST NOT HARM: a rank has a mapping of a file in mlock, and after the drain locks the file and closes the descriptor.
# Rule: the job ends with 0 and the undisturbed output. The drain may succeed or exit 1.
build unseen-state.c
truncate -s 4096 table
start -n 2 ./program lock
drain 1
finish
must_not_harm "the same"
