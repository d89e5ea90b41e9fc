# Under standing agents a copy is kept, and a boot empties the first node's directory.
# Rule (store-records.md): each `ferry recover` exits 1 and brings nothing back, until `--drop-copies` does. In a control run the user removes the copy instead.
. "$CASES/standing.bash"
make_site 2
use_standing_agents
on $N0 'mkdir run'
start_job --host $HOSTS -n 1 --spares 1
rank 0 true
must_drain $N0 --deadline 120
rank 0 'echo 42 >result'
end_job
grep -q 'keeps a copy' "$ERR" || fail "set-up: no copy is kept"
kill_nodes $N0
renew_boot_id $N0
on $N0 'rm -r run'
start_agent $N0
for _ in 1 2; do
  ! recover && [[ $SAID == *"has been rebooted"* ]] && on $N0 'test ! -e run' || fail "recover exited $RECOVER_STATUS: $SAID"
done
if control; then
  on $N1 'rm -r .ferry-store-*'
else
  recover --drop-copies && on $N0 'grep -qx 42 run/result' || fail "--drop-copies exited $RECOVER_STATUS: $SAID"
fi
recover || fail "the last recover exited $RECOVER_STATUS: $SAID"
ok
