# MUST NOT HARM: a rank keeps its state in a shared mapping, and the destination has no room for its peak beside that.
# Rule: the job ends with 0 and the undisturbed output. The drain may succeed or exit 1.
# Each rank has 250 MiB of state, and 250 MiB more for one step every 4 s. The node of rank 0 has 900 MiB.
. "$CASES/memory-limit.inc"
build other-peaks.c
limit_node_0 900
start -n 2 --slots 2 ./program shared 250 250
drain 1 --to 127.0.0.10
sleep 6
finish
((JOB_STATUS == 0 || $(oom_kills) == 0)) || fail "the drain exited with $DRAIN_STATUS, and the OOM killer then ended the job"
must_not_harm "rank "{0,1}" is done"
