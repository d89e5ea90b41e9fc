# A copy is kept. The first node's disk goes back to last night's image, which lacks the output, and somebody then writes a note beside where that was.
# Rule (seals.md): a disk without the receipt gets the copy again. In a control run the disk stays, and the user removes the output, which then stays away.
. "$CASES/store.bash"
make_site 2
on $N0 'mkdir run; sync -f .'
cp "$SCRATCH/disk-$N0" "$SCRATCH/image"
start_job -n 1 --spares 1 --rejoin manual
rank 0 true
must_drain $N0 --deadline 120
rank 0 'echo 42 >result'
end_job
grep -q 'keeps a copy' "$ERR" || fail "set-up: no copy is kept"
kill_nodes $N0
expected="notes result"
if control; then
  on $N0 'rm run/result'
  expected=notes
else
  unmount_disk $N0 && cp "$SCRATCH/image" "$SCRATCH/disk-$N0" && mount_disk $N0
fi
on $N0 'echo notes >run/notes'
recover && [[ $(on $N0 'cd run; echo *') == "$expected" ]] || fail "recover exited $RECOVER_STATUS, and the node has $(on $N0 'cd run; echo *'): $SAID"
ok
