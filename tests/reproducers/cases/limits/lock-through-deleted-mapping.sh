# MUST NOT HARM: only a mapping holds a lock on a deleted file, of which the rank has a second descriptor.
# Rule: the job ends with 0 and the undisturbed output. The drain may succeed or exit 1.
build mapped-and-open.c
start -n 2 ./program deleted
drain 1
finish
must_not_harm held
