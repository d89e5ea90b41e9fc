# A copy is kept, and its first node reboots. The user removes the job's directory there, beside which an older file lies.
# Rule (store-records.md): `ferry recover` exits 0 and brings nothing back. In a control run the user removes all, and the node does not reboot.
. "$CASES/site.bash"
make_site 2
on $N0 'mkdir run; echo notes >notes'
start_job -n 1 --spares 1
rank 0 true
must_drain $N0 --deadline 120
rank 0 'echo 42 >result'
end_job
grep -q 'keeps a copy' "$ERR" || fail "set-up: no copy is kept"
kill_nodes $N0
if control; then on $N0 'rm notes'; else renew_boot_id $N0; fi
on $N0 'rm -r run'
recover && on $N0 'test ! -e run' || fail "recover exited $RECOVER_STATUS, and home has $(on $N0 'echo *'): $SAID"
ok
