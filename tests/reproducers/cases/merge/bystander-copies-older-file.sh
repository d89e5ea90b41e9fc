# MUST MOVE: a bystander replaces its own file, which the job never uses, by a copy that keeps an earlier time.
# Rule: the drain succeeds, the job ends with 0, and the output and the first node's files are those of a run without ferry.
. "$CASES/steps.bash"
script 'mkdir other; echo defaults >other/template; sleep 1'
rank 'echo result >out'
script 'echo edited >other/settings'
move_on
script 'sleep 1; cp -p other/template other/settings'
must_come_home
