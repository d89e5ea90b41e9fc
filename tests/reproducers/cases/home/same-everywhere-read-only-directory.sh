# MUST MOVE: an ordinary user's moved rank removes `--same-everywhere` input that has an empty read-only directory.
# Rule: the removal works, as rmdir needs no right to write that directory.
AS_USER=1
. "$CASES/steps.bash"
same_everywhere input
staging='mkdir -m 555 input/empty'
script "$staging"
on_node 2 "${AS[@]}" bash -c "$staging"
rank true
move_on
rank 'rm -rf input'
must_come_home
