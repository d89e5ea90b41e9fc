# MUST MOVE: a process outside the job renews a private file (a ticket or token) on every node. Two ranks of one node read it. Each spare has one slot.
# Rule: the drain succeeds, and the job ends with 0 and the undisturbed output.
stage() { (umask ${MASK:-077}; echo one >token); }
. "$CASES/obey.bash"
NODES=(--launcher none --key "$SCRATCH/key" --spares 2 --host 127.0.0.10:2,127.0.0.11:1,127.0.0.12:1)
start -n 2 --independent-ranks ./program
for n in 0 1 2; do on_node $n sh -c "umask ${MASK:-077}; echo two >new; mv new token"; done
as 0 "cat token"; as 1 "cat token"
drain 0
finish
must_move two two
