# NO DRAIN: a rank that waits for any source is sent 1 GB of other messages. Its node has 300 MiB.
# Rule: the sender waits, the launcher says so, and all messages arrive.
. "$HERE/cases/memory/memory-limit.inc"
build
limit_node_0 300
NODES=("${NODES[@]:0:6}") # no spare
start -n 3 --slots 2 --ppn 1 ./program
is_full() { grep -q 'no memory left for unreceived messages' "$ERR" || ! job_runs; }
await 60 is_full || fail "the launcher has not said that the senders wait"
finish
must_be_right "32000 in order"
