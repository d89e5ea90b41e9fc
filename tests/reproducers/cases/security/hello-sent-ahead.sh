# NO DRAIN: someone who reads packets sends a link's hello on a connection of his own, while the true one is delayed.
# Rule: he gets a refusal, of 45 bytes, and no link. The job's output is undisturbed.
. "$HERE/cases/network/networks.inc"
build message.c
make_nodes
name_nodes_in_hosts_file
start_agents
fault ip saddr { 10.200.0.1, 10.200.0.2 } ip daddr { 10.200.0.1, 10.200.0.2 } ip length 180 @th,256,8 0x46 drop
/usr/bin/python3 "$CASES/$NAME.py" n1.0 >answer &
await 10 test -e listening || fail "set-up: cannot read packets"
"$FERRY" run --bind-to none "${NODES[@]}" -n 2 ./program >"$OUT" 2>"$ERR" &
JOB=$!
await 60 test -s answer || fail "set-up: his call got no answer"
[[ $(<answer) == 45 ]] || fail "he got $(<answer) bytes in place of a refusal, and with them the link"
nft flush ruleset
finish_within 60 "the job hangs"
must_be_right "rank "{0,1}" hears: the depth is 1000 m"
