# MUST MOVE: a moved rank empties `--same-everywhere` input that is a mount of its own, to stage the next.
. "$CASES/own_mount.bash"
rank true
move_on
rank 'rm input/forcing.nc; head -c 6M /dev/zero >input/next.nc'
job_ends
is_same "the steps print" "$SCRATCH/right.log" "$SCRATCH/found.log"
must_move
