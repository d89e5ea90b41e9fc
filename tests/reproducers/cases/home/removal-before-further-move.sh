# MUST MOVE: the script opens its files to others, which they were already. Later a moved rank removes a used task, and moves again.
# Rule (files-go-home.md): the removal is known to have come second, so the task goes, and the status is 0.
. "$CASES/steps.bash"
script 'echo task >task; echo grid >grid; chmod a+r task grid'
rank true
move_on
script 'chmod -R a+rX .'
sleep 2 # Within about a second of the removal, `cp -p` after it would leave the same traces; see limits.md.
rank 'rm task'
control || await 30 on_node 2 sh -c 'test -s .ferry-store-*/removals' || fail "the removal is not noted"
move_on
must_come_home
