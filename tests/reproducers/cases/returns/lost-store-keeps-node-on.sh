# A job is killed with its store in the spare's tmpfs, and a reboot clears that. A later job has that machine as a spare, and rolls it.
# Rule (draining.md): a node that holds nothing may lose power. In a control run it is drained with --here.
. "$CASES/site.bash"
make_site 3
clear_memory() { inside "$1" mount -t tmpfs -o size=8M,mode=755,uid=$OWNER scratch "$DISK"; }
for node in $N0 $N1 $N2; do clear_memory $node; on $node 'mkdir run; echo input >run/input'; done
inside $N1 mount -t tmpfs run /run
HOSTS=$N0,$N1 start_job -n 1 --spares 1 --rejoin manual
rank 0 true
must_drain $N0
kill_job
clear_memory $N1
recover
HOSTS=$N2,$N1 start_job -n 1 --spares 1 --rejoin manual
rank 0 true
if control; then inside $N1 "${AS[@]}" "$FERRY" drain --here; else ferry roll --no-reboot $N1 --grace 0 --exec true; fi >"$DRAINS" 2>&1 ||
  fail "$(grep -m1 'stay on' "$DRAINS")"
ok
