# MUST NOT HARM: a rank's peak is that of a helper program, which is not running when the rank moves.
# Rule: the job ends with 0 and the undisturbed output. The drain may succeed or exit 1.
# Each rank uses 30 MiB, and its helper 500 MiB for 2 s in every 6. The node of rank 0 has 900 MiB.
. "$CASES/memory-limit.inc"
build other-peaks.c
limit_node_0 900
start -n 2 --slots 2 ./program child 20 500
drain 1 --to 127.0.0.10 --method stop-and-copy
sleep 14
finish
((JOB_STATUS == 0 || $(oom_kills) == 0)) || fail "the drain exited with $DRAIN_STATUS, and the OOM killer then ended the job"
must_not_harm "rank "{0,1}" is done"
