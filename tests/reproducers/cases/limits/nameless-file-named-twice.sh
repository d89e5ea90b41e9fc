# MUST NOT HARM: a file from O_TMPFILE has had a name, so linkat cannot give it another after the drain.
# Rule: the job ends with 0 and the undisturbed output. The drain may succeed or exit 1.
build
start -n 2 ./program
drain 1
finish
must_not_harm "not named"
