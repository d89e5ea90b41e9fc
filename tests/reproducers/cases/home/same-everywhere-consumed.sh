# MUST MOVE: a moved rank moves one file out of its `--same-everywhere` input, and makes and removes a lock file there.
# Rule: after the job, the spare has that input and no lock file.
. "$CASES/steps.bash"
same_everywhere input
rank true
move_on
rank 'touch input/lock; mv input/forcing.nc used.nc; rm input/lock; test -z "$(ls input)"'
job_ends
is_same "the steps print" "$SCRATCH/right.log" "$SCRATCH/found.log"
[[ $(on_node 2 ls input) == forcing.nc ]] || fail "the spare's input is now [$(on_node 2 ls input)]"
on_node 1 grep -q forcing used.nc || fail "the moved file has not come home"
must_move
