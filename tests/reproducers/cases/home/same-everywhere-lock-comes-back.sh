# MUST MOVE: a moved rank locks its `--same-everywhere` input by a hard link, and unlocks it.
# Rule: after the job, the spare has its input and no lock.
. "$CASES/steps.bash"
same_everywhere input
rank true
move_on
rank 'ln input/forcing.nc input/lock && rm input/lock'
job_ends
[[ $(on_node 2 ls input) == forcing.nc ]] || fail "the spare's input is now [$(on_node 2 ls input)]"
must_come_home
