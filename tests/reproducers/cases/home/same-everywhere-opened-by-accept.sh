# MUST MOVE: a job with `--accept local-files` keeps a cache in its `--same-everywhere` input.
# Rule (local-files.md): the rank can write there, and each node keeps what was written on it.
. "$CASES/steps.bash"
same_everywhere input
RUN_OPTIONS+=(--accept local-files)
rank 'echo first >input/cache'
move_on
rank 'echo second >input/cache'
job_ends
is_same "the steps print" "$SCRATCH/right.log" "$SCRATCH/found.log"
found=$(on_node 1 cat input/cache; on_node 2 cat input/cache)
control || [[ $(xargs <<<"$found") == "first second" ]] || fail "the caches hold [$found]"
must_move
