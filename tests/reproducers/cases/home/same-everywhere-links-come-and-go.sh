# MUST MOVE: a moved rank links, renames and removes names of its `--same-everywhere` input, which was staged with two.
# Rule: each step works, and after the job the spare has just those two names.
. "$CASES/steps.bash"
same_everywhere input
script 'ln input/forcing.nc input/staged'
on_node 2 ln input/forcing.nc input/staged
rank true
move_on
rank 'cd input; ln forcing.nc draft && mv draft lock && rm staged forcing.nc && ln lock staged && rm staged lock; ls'
job_ends
is_same "the steps print" "$SCRATCH/right.log" "$SCRATCH/found.log"
[[ $(on_node 2 ls input | xargs) == "forcing.nc staged" ]] || fail "the spare's input is now [$(on_node 2 ls input)]"
must_move
