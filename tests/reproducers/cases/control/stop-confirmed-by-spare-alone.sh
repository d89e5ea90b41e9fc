# The launcher and a spare are cut off from the nodes with ranks for half a minute. In that time the launcher gets SIGTERM.
# Rule (outages.md): the ranks end once the cut is over.
# In a control run the spare is on the ranks' side.
. "$CASES/control.inc"
build idle.c
make_hosts 3
make_ssh_keys
for i in 0 1 2; do start_sshd_on $i; done
NODES=(--ssh "$SSH" --host "10.9.0.1[0-2]" --spares 1)
start -n 2 ./program
sleep 2
ip link add far up type bridge
for i in 0 1 $(control && echo 2); do ip link set "cable$i" master far; done
sleep 12
kill -TERM $JOB
await 40 is_over $JOB || fail "the launcher does not end"
for i in 0 1 2; do plug_in $i; done
has_no_rank() { ! pgrep -x program >/dev/null; }
await 40 has_no_rank ||
  fail "the launcher said \"$(tail -1 "$ERR")\", but 40 s after the cut both ranks run, and status says: $("$FERRY" status 2>&1 | head -1)"
ok
