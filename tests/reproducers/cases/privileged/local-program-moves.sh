# MUST MOVE: on nodes without user namespaces, an MPI program that lies on its node's own disk is moved by each method.
. "$CASES/site.bash"
CASES=$CASES/../home AS_USER=1
. "$CASES/steps.bash"
script "cp ../program own"
start -n 1 ./program : -n 1 disk/own
for method in replay pre-copy stop-and-copy; do
  move_on --method $method
  control || [[ $(readlink "/proc/$(status ranks 1 pid)/exe") == "$PWD/disk/own" ]] || fail "after $method the rank has another program"
done
finish
must_move
