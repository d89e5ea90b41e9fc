# A first node is replaced, and the job ends while a roll holds the successor, so the spare keeps a copy. The user removes the restart file there to begin anew. The next script starts with `ferry recover`, as the manual says.
# Rule (store-records.md): a file that somebody has taken away stays away. In a control run the node is not replaced.
. "$CASES/store.bash"
make_site 3
sleep 1 # so the two disks are not born in the same second
unmount_disk $N2
make_disk "$SCRATCH/disk-$N2"
mount_disk $N2
for node in $N0 $N2; do on $node 'mkdir run'; done
HOSTS=$N0,$N1 start_job -n 1 --spares 1 --rejoin manual
rank 0 true
must_drain $N0
first=$N0
if ! control; then
  switch_off $N0
  first=$N2
  ferry replace $N0 $N2 >>"$DRAINS" 2>&1 || fail "set-up: $(drain_complaint)"
fi
ferry roll --no-reboot $first --exec "touch $TOP/patching; sleep 100" >>"$DRAINS" 2>&1 &
await 60 test -e patching || fail "set-up: the roll's command does not begin: $(drain_complaint)"
rank 0 'echo "day 18" >restart'
end_job
grep -q 'keeps a copy' "$ERR" || ok
on $first 'rm run/restart' || fail "set-up: the file has not come home"
recover
on $first 'test ! -e run/restart' || fail "recover exited $RECOVER_STATUS and has brought the removed restart file back: $SAID"
ok
