# MUST NOT HARM: a rank asks SO_PEERCRED for the pid at the other end of its own socket pair.
# Rule: the job ends with 0 and the undisturbed output. The drain may succeed or exit 1.
build rare-answers.c
start -n 2 ./program credentials
drain 1
finish
must_not_harm "the same"
