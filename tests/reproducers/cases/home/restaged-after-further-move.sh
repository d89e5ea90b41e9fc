# MUST MOVE: a moved rank removes a used task, and the script stages the same task again. Then the rank moves again.
# Rule (limits.md): the time of the removal has not become later on the way, so the task stays, and the status is 125.
. "$CASES/tie.bash"
script 'echo task >task; echo grid >grid'
keep_open task
rank true
move_on
rank 'rm task'
script 'echo task >task'
control || await 30 on_node 2 sh -c 'test -s .ferry-store-*/removals' || fail "the removal is not noted"
move_on
must_be_loud task 'grep -q task task'
