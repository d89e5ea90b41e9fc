# MUST NOT HARM: the rank gives its login's key new contents, as a renewal of a ticket does.
# Rule: the job ends with 0 and the undisturbed output. The drain may succeed or exit 1.
build
. "$CASES/logins.bash"
start -n 2 ./program
drain 1
finish
must_not_harm "rank "{0,1}' has "newest"'
