# MUST NOT HARM: a rank asks F_GETFL for a file that it has opened with O_NOFOLLOW and then deleted.
# Rule: the job ends with 0 and the undisturbed output. The drain may succeed or exit 1.
build rare-answers.c
start -n 2 ./program flags
drain 1
finish
must_not_harm "the same"
