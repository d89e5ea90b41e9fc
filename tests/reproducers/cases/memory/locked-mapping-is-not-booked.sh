# A locked mapping of a removed file is booked as no memory, so a spare that is too small takes the rank.
# MUST NOT HARM. The mapping has 150 MiB, and the spare 100.
# Cause: MappingInspector::describe sets used_bytes to 0, although the kernel cannot drop locked pages.
. "$CASES/memory-limit.inc"
build mapped-scratch.c
mkdir disk
make_cgroup 100
set_up_node() { (($1 != 2)) || echo $$ >"$CGROUP/cgroup.procs"; }
start_own_nodes
start -n 1 ./program locked 150
drain 0 --to 127.0.0.12
finish
(($(oom_kills) == 0)) || fail "the spare's OOM killer struck; the job ended with $JOB_STATUS, and the drain with $DRAIN_STATUS"
must_not_harm "the array begins with 7"
