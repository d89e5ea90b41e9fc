# An ordinary user's rank has written a file at the top of a disk that all users share, as /tmp. The operator remounts it read-only, and drains the node.
# Rule (local-files.md): all that the user owns there travels. In a control run the disk stays writable.
AS_USER=1
. "$CASES/store.bash"
make_site 2
for node in $N0 $N1; do
  inside $node sh -ec "chown 0:0 '$DISK'; chmod 1777 '$DISK'"
  on $node 'mkdir run; echo "day 0" >restart'
done
start_job -n 1 --spares 1 --rejoin manual
rank 0 'echo "day 9" >../restart; sync -f .'
control || inside $N0 mount -o remount,ro "$DISK" || fail "set-up: cannot remount"
must_drain $N0
try_rank 0 'cat ../restart'
end_job
[[ $(<"$OUT") == "day 9" ]] || fail "the rank read \"$(<"$OUT")\" in place of its own \"day 9\""
ok
