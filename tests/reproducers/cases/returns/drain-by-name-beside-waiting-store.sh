# A job writes to a tmpfs, and cannot bring its output home, since the first node's is full. While that only copy waits in the spare's memory, a later job has that machine as a spare, and it is drained by name for a reboot.
# Rule (draining.md): a drain exits 0 only when the node may lose power. In a control run the drain is `--here`.
. "$CASES/site.bash"
make_site 3
clear_memory() { inside "$1" mount -t tmpfs -o size=8M,mode=755,uid=$OWNER scratch "$DISK"; }
for node in $N0 $N1 $N2; do clear_memory $node; on $node 'mkdir run'; done
inside $N1 mount -t tmpfs run /run
HOSTS=$N0,$N1 start_job -n 1 --spares 1 --rejoin manual
rank 0 true
must_drain $N0
rank 0 'echo 42 >result'
on $N0 'cat /dev/zero >filler'
end_job
await 60 is_idle $N1
HOSTS=$N2,$N1 start_job -n 1 --spares 1 --rejoin manual
rank 0 true
which=$N1
! control || which=--here
inside $N1 "${AS[@]}" "$FERRY" drain $which >>"$DRAINS" 2>&1 && { kill_nodes $N1; clear_memory $N1; }
end_job
on $N0 'rm -f filler'
recover
on $N0 'test -s run/result' || fail "the drain exited 0 with \"$(tail -1 "$DRAINS")\", and the reboot took the only output: $SAID"
ok
