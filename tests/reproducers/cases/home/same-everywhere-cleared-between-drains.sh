# MUST MOVE: a moved rank renames its case directory, removes the `--same-everywhere` input in it, and is drained twice more.
# Rule: the input stays gone for the rank and on its first node. The spare has its own back while the job still runs there.
. "$CASES/steps.bash"
same_everywhere case/input
staging='mkdir -m 750 case/input/grids; echo grid >case/input/grids/fine; ln -s grids/fine case/input/grid'
script "$staging"
on_node 2 "${AS[@]}" bash -c "$staging"
list() { on_node 2 find case -printf '%p %i %m %u %l\n' | sort; }
staged=$(list)
is_whole() { [[ $(list) == "$staged" ]]; }
rank 'echo result >case/out'
move_on
rank 'mv case done; ! rmdir done/input done/input/grids; rm -r done/input/'
await 60 is_whole || fail "the spare has only $(list)"
for _ in 1 2; do
  move_on
  rank 'ls done'
done
job_ends
is_whole || fail "at the end the spare has only $(list)"
must_come_home
