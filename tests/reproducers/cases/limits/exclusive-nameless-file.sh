# MUST NOT HARM: a rank tries to name a file from O_TMPFILE with O_EXCL.
# Rule: the job ends with 0 and the undisturbed output. The drain may succeed or exit 1.
build small-answers.c
mkdir disk
start -n 2 ./program link
drain 1
finish
must_not_harm "the same"
