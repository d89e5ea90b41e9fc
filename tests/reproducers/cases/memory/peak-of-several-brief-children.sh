# MUST NOT HARM: a rank's peak is that of four brief helpers that run at once.
# Rule: the job ends with 0 and the undisturbed output. The drain may succeed or exit 1.
# Each helper uses 100 MiB. The node of rank 0 has 300 MiB.
. "$CASES/memory-limit.inc"
build two-peaks.c
limit_node_0 300
start -n 2 --slots 2 --ppn 1 ./program 100 4
drain 1 --to 127.0.0.10 --method stop-and-copy
finish
((JOB_STATUS == 0 || $(oom_kills) == 0)) || fail "the drain exited with $DRAIN_STATUS, and the OOM killer then ended the job"
must_not_harm done done
