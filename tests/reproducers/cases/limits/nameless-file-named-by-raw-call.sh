# MUST NOT HARM: as nameless-file-named-twice, but the file has got its first name by a raw system call.
# Rule: the job ends with 0 and the undisturbed output. The drain may succeed or exit 1.
build
start -n 2 ./program
drain 1
finish
must_not_harm "not named"
