# MUST NOT HARM: a rank asks for the name of the peer of its own Unix connection.
# Rule: the job ends with 0 and the undisturbed output. The drain may succeed or exit 1.
build small-answers.c
mkdir disk
start -n 2 -x TMPDIR= ./program name
drain 1
finish
must_not_harm "the same"
