# MUST NOT HARM: the empty spare has room for all ranks between their peaks, but less than their node, and too little for those.
# Rule: the job ends with 0 and the undisturbed output. The drain may succeed or exit 1.
# Each of the three ranks uses 60 MiB, and 260 MiB for one step every 2 s. Their node has 900 MiB, and the spare 700.
. "$CASES/memory-limit.inc"
build phases.c
limit_nodes_0_and_2 900
echo $((700 << 20)) >"$CGROUP/2/$LIMIT_FILE"
start -n 3 --slots 3 --ppn 3 ./program 50 200 1 2000
drain 0 --to 127.0.0.12
sleep 5
finish
must_not_harm "rank "{0,1,2}" is done"
