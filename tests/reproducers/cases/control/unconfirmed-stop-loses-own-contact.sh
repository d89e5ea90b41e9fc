# The launcher and a spare are cut off from the nodes with ranks. In that time the launcher gets SIGTERM, and says that `ferry stop` ends the job. Each host has its own $FERRY_HOME.
# Rule (outages.md): once the cut is over, `ferry stop` on that host does end the ranks. In a control run the spare is on the ranks' side.
. "$CASES/control.inc"
build idle.c
make_hosts 3
make_ssh_keys
mkdir -m 700 "$FERRY_HOME"
for i in 0 1 2; do
  nsenter --net=/run/netns/node$i unshare --mount sh -ec "mount -t tmpfs -o mode=700 own '$FERRY_HOME'; exec /usr/sbin/sshd -De -f '$SCRATCH/server'" 2>>"$SCRATCH/sshd.txt" &
  await 10 listens_on $i 22 || fail "set-up: sshd $i did not start"
done
NODES=(--ssh "$SSH" --host "10.9.0.1[0-2]" --spares 1)
start -n 2 ./program
sleep 2
ip link add far up type bridge
for i in 0 1 $(control && echo 2); do ip link set "cable$i" master far; done
sleep 12
kill -TERM $JOB
await 50 is_over $JOB || fail "set-up: the launcher does not end"
for i in 0 1 2; do plug_in $i; done
await 25 "$FERRY" status &>/dev/null # Agents restore a contact, but only on their own hosts.
said=$(timeout 10 "$FERRY" stop 2>&1)
has_no_rank() { ! pgrep -x program >/dev/null; }
await 15 has_no_rank || fail "the launcher said \"$(grep 'go on' "$ERR")\", but both ranks run after \`ferry stop\`, which said: $said"
ok
