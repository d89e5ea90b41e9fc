# MUST MOVE: a moved rank renames each file of its `--same-everywhere` input to `current`, reads it and removes it.
# Rule: each removal works.
. "$CASES/steps.bash"
same_everywhere input
staging='echo 1 >input/a; echo 2 >input/b'
script "$staging"
on_node 2 "${AS[@]}" bash -c "$staging"
rank true
move_on
rank 'for task in a b; do mv input/$task input/current; cat input/current; rm input/current; done; ls input'
job_ends
is_same "the steps print" "$SCRATCH/right.log" "$SCRATCH/found.log"
must_move
