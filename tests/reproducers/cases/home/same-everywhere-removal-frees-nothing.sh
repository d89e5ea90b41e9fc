# MUST MOVE: a moved rank removes its large `--same-everywhere` input to make room for its output.
# Rule: the output fits, as it does on the first node's equal disk.
. "$CASES/steps.bash"
same_everywhere input
staging='head -c 80M /dev/zero >input/large'
script "$staging"
on_node 2 "${AS[@]}" bash -c "$staging"
rank true
move_on
rank 'rm -r input; head -c 80M /dev/zero >out; wc -c <out; rm out'
must_come_home
