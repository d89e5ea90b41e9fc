# MUST NOT HARM: a rank asks SO_PEERCRED for a socket pair that was made by a process that has ended.
# Rule: the job ends with 0 and the undisturbed output. The drain may succeed or exit 1.
build unseen-state.c
start -n 2 ./program credentials
drain 1
finish
must_not_harm "the same"
