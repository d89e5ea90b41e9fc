# MUST MOVE: the spare lacks input that is `--same-everywhere`.
# Rule: the drain succeeds, and names what the ranks no longer see.
. "$CASES/steps.bash"
same_everywhere input
on_node 2 rm -r input
rank 'echo result >out'
move_on
control || grep -q "lacks $PWD/disk/input" "$DRAINS" || fail "the drain does not say that the input is gone"
must_come_home
