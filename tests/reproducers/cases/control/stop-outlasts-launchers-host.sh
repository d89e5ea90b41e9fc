# The launcher and a spare are cut off from the nodes with ranks. The launcher gets SIGTERM, and its host then loses power.
# Rule (outages.md): the ranks end once the cut is over.
# In a control run the spare is on the ranks' side, and the launcher's host stays up.
. "$CASES/control.inc"
build idle.c
make_key
make_hosts 4
for i in 0 1 2; do start_agent_on $i; done
NODES=(--launcher none --key "$SCRATCH/key" --host "10.9.0.1[0-2]" --spares 1)
LAUNCH_UNDER=(nsenter --net=/run/netns/node3)
start -n 2 ./program
ip link add far up type bridge
for i in 0 1 $(control && echo 2); do ip link set "cable$i" master far; done
await 60 grep -q 'waiting\|lost\|touch' "$ERR" || fail "set-up: the launcher has not noticed the cut"
kill -TERM $JOB
await 40 is_over $JOB || fail "the launcher does not end"
control || power_off 3
for i in 0 1 2; do plug_in $i; done
has_no_rank() { ! pgrep -x program >/dev/null; }
await 40 has_no_rank || fail "the launcher said \"$(tail -1 "$ERR")\", but 40 s after the cut both ranks run"
has_no_watch() { ! pgrep -f -- --stop-for >/dev/null; }
await 30 has_no_watch || fail "the order's keeper outlasts the job"
ok
