# MUST MOVE: each node's agent has a session keyring, as after ssh or under Slurm, and the rank only reads it.
# Rule: the drain succeeds, and the job ends with 0 and the undisturbed output.
build
. "$CASES/logins.bash"
start -n 2 ./program
drain 1
finish
must_move "rank "{0,1}' has "secret"'
