# MUST MOVE: a moved rank of root runs a step as another user, which makes and removes a file on the mount of its `--same-everywhere` input.
. "$CASES/own_mount.bash"
rank true
move_on
rank 'chmod 777 input; cd input; setpriv --reuid 65534 --regid 65534 --clear-groups sh -c "touch x; rm x"'
job_ends
is_same "the steps print" "$SCRATCH/right.log" "$SCRATCH/found.log"
must_move
