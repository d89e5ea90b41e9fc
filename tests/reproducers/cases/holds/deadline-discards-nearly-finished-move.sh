# A `ferry move` of a node's only rank takes 17 s on a slow link. After 12 s, `ferry drain --deadline 12` is given for that node, which loses power then.
# Rule: a drain does not make its node later than it would be without it. A control run has no drain, and the same loss of power.
. "$CASES/../operator/operator.bash"
build ../control/large.c
need tc
make_key; make_hosts 3
for i in 0 1 2; do start_agent_on $i; done
NODES=(--launcher none --key "$SCRATCH/key" --host 10.9.0.10,10.9.0.11,10.9.0.12 --spares 1)
on 1 tc qdisc add dev eth0 root tbf rate 160mbit burst 256kb latency 20ms || skip "needs tbf"
start -n 2 ./program
agent=$(node_field 10.9.0.11 pid)
order move 1 --to 10.9.0.12 --method pre-copy &
await 20 is_moving || fail "set-up: the move has not begun"
sleep 12
has_ranks 10.9.0.11 || fail "set-up: the move is over"
control || order drain 10.9.0.11 --no-wait --deadline 12 || fail "set-up: $(last_words)"
sleep 12
kill_families "$agent"
finish
((JOB_STATUS == 0)) || fail "the job ended with $JOB_STATUS: $(drain_complaint)"
must_be_right "${BOTH[@]}"
