# MUST NOT HARM: two ranks of one node have a staged file open, one to read and one to append. They move together.
# Rule: the job ends with 0 and the undisturbed output. The drain may succeed or exit 1.
PROGRAM=$NAME.c
stage() { printf old >table; }
. "$CASES/obey.bash"
start -n 2 ./program 1
drain 0
finish
must_not_harm "read: oldnew"
