# A job writes to a tmpfs, and cannot bring its output home, since the first node's is full. While that only copy waits in the spare's memory, the spare is drained for a reboot.
# Rule (draining.md): exit 0 means that all that the job wrote there is elsewhere. In a control run the first node has room.
. "$CASES/site.bash"
make_site 2
clear_memory() { inside "$1" mount -t tmpfs -o size=8M,mode=755,uid=$OWNER scratch "$DISK"; }
for node in $N0 $N1; do clear_memory $node; on $node 'mkdir run'; done
inside $N1 mount -t tmpfs run /run
start_job -n 1 --spares 1 --rejoin manual
rank 0 true
must_drain $N0
rank 0 'echo 42 >result'
control || on $N0 'cat /dev/zero >filler'
end_job
await 60 is_idle $N1
inside $N1 "$FERRY" drain --here >>"$DRAINS" 2>&1 && clear_memory $N1
on $N0 'rm -f filler'
recover
on $N0 'test -s run/result' || fail "the drain exited 0 with \"$(tail -1 "$DRAINS")\", and the reboot took the only output: $SAID"
ok
