# MUST MOVE: the nodes share a `--same-everywhere` directory. After two moves, a rank removes a file of it.
# Rule: the file is gone for good.
. "$CASES/steps.bash"
install -d -o "${OWNER%:*}" input
echo forcing >input/forcing.nc
RUN_OPTIONS+=(--same-everywhere "$PWD/input")
with_independent_ranks
rank true
move 1 0
move 1 2
step_text found "rm '$PWD/input/forcing.nc'" >steps/next
mv steps/next "steps/1.$((++steps_taken[1]))"
await_step found removal
job_ends
[[ -z $(ls -A input) ]] || fail "the input is now [$(ls -A input)]"
must_move
