# MUST NOT HARM: parts of a private mapping of a file are set apart during the move, and mremap grows the whole later.
# Rule: the job ends with 0 and the undisturbed output. The drain may succeed or exit 1.
build
truncate -s 1M table
start -n 2 ./program
drain 1
finish
must_not_harm "rank "{0,1}" grows"
