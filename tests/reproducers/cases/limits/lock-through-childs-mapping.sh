# MUST NOT HARM: only a child still maps a file. After the drain its parent locks the file, and closes the descriptor.
# Rule: the job ends with 0 and the undisturbed output. The drain may succeed or exit 1.
build mapped-and-open.c
start -n 2 ./program child
drain 1
finish
must_not_harm held
