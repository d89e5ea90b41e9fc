# MUST NOT HARM: the rank adds a key to the session keyring of its node's login, as kinit does.
# Rule: the job ends with 0 and the undisturbed output. The drain may succeed or exit 1.
build inherited-keyring.c
. "$CASES/logins.bash"
start -n 2 ./program ticket
drain 1
finish
must_not_harm "rank "{0,1}' has "secret"'
