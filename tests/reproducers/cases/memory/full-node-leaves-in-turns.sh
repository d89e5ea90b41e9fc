# MUST MOVE: a job that steadily uses 97% of its node's memory limit leaves that node, a few ranks at a time.
. "$CASES/memory-limit.inc"
build phases.c
limit_node_0 2070
start -n 4 --slots 4 --ppn 4 ./program 500 0 1 1000
drain 0
finish
((JOB_STATUS == 0 || $(oom_kills) == 0)) || fail "the OOM killer ended the job: $(complaint)"
must_move "rank "{0,1,2,3}" is done"
