# MUST NOT HARM: a rank's peak just fits on its node, and the empty spare is smaller by less than 1/64.
# Rule: the job ends with 0 and the undisturbed output. The drain may succeed or exit 1.
# The peak is 2,048 MiB. The spare has as much, and the node 28 MiB more from the first peak on.
. "$CASES/memory-limit.inc"
build two-peaks.c
limit_nodes_0_and_2 4096
start -n 1 ./program 2048 0
echo $((2076 << 20)) >"$CGROUP/0/$LIMIT_FILE"
echo $((2048 << 20)) >"$CGROUP/2/$LIMIT_FILE"
drain 0 --to 127.0.0.12 --method stop-and-copy
finish
((JOB_STATUS == 0 || $(CGROUP=$CGROUP/2 oom_kills) == 0)) || fail "the drain exited with $DRAIN_STATUS, and the OOM killer then ended the job"
must_not_harm done
