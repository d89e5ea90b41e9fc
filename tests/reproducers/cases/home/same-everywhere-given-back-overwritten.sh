# MUST MOVE: a moved rank moves a file out of its `--same-everywhere` input by a link and a removal, and then writes its result there.
# Rule: the spare gets back what it had.
. "$CASES/steps.bash"
same_everywhere input
rank true
move_on
rank 'ln input/forcing.nc state 2>/dev/null || cp input/forcing.nc state; rm -r input; echo result >state'
job_ends
[[ $(on_node 2 cat input/forcing.nc) == forcing ]] || fail "exit 0, but the spare's input now holds \"$(on_node 2 cat input/forcing.nc)\""
must_come_home
