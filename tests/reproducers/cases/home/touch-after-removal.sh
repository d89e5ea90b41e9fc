# MUST MOVE: a moved rank removes a used task. Only then does the script touch all files, to keep a cleaner off.
# Rule (limits.md): the task stays, and the status is 125, since restaged-in-place leaves the same traces.
. "$CASES/tie.bash"
script 'echo task >task; echo grid >grid'
keep_open task
rank true
move_on
rank 'rm task'
script 'find . -type f -exec touch {} +'
must_be_loud task 'grep -q task task'
