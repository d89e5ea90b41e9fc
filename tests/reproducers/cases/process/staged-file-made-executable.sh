# MUST MOVE: a rank runs chmod +x on a file that is staged alike on all nodes.
# Rule: the drain succeeds, and the job ends with 0 and the undisturbed output.
stage() { echo "echo hello" >post.sh; }
. "$CASES/obey.bash"
start -n 1 ./program
as 0 "chmod +x post.sh"
drain 0
finish
must_move
