# MUST NOT HARM: a rank asks F_GETFL for the second of two descriptors with O_NOFOLLOW, of a file that it has deleted.
# Rule: the job ends with 0 and the undisturbed output. The drain may succeed or exit 1.
build unseen-state.c
start -n 2 ./program flags
drain 1
finish
must_not_harm "the same"
