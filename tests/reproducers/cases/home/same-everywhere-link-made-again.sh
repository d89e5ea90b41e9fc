# MUST MOVE: a moved rank repeats the `ln -f` by which its `--same-everywhere` input was staged, and later removes that name.
# Rule: after the job, the spare has both names.
. "$CASES/steps.bash"
same_everywhere input
script 'ln input/forcing.nc input/current'
on_node 2 ln input/forcing.nc input/current
rank true
move_on
rank 'ln -f input/forcing.nc input/current; rm input/*'
job_ends
[[ $(on_node 2 ls input | xargs) == "current forcing.nc" ]] || fail "the spare's input is now [$(on_node 2 ls input)]"
must_move
