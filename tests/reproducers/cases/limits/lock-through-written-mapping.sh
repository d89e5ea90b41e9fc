# MUST NOT HARM: a rank writes to a private mapping of a file, and after the drain locks the file and closes the descriptor.
# Rule: the job ends with 0 and the undisturbed output. The drain may succeed or exit 1.
build
truncate -s 4096 table
start -n 2 ./program
drain 1
finish
must_not_harm "the lock is held"
