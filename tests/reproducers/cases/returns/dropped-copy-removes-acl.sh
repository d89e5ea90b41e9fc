# A moved rank makes a directory, and the spare keeps a copy. After the job the user shuts a colleague out of it by an ACL. The first input is staged again. Then comes `ferry recover --drop-copies`.
# Rule: the colleague stays out. In a control run no copy is kept.
need setfacl
. "$CASES/site.bash"
make_site 2
on $N0 'mkdir -m 755 run; echo "day 0" >run/restart'
start_job -n 1 --spares 1
rank 0 true
if control; then must_drain $N0; else must_drain $N0 --deadline 120; fi
rank 0 'umask 022; mkdir out; echo secret >out/result; echo "day 18" >restart'
end_job
on $N0 'echo "day 0" >run/restart'
on $N0 'setfacl -m u:65533:--- run/out'
can_read() { inside $N0 setpriv --reuid 65533 --regid 65533 --clear-groups grep -qsx secret "$DISK/run/out/result"; }
! can_read || fail "set-up: the directory is open"
recover --drop-copies
! can_read || fail "recover exited $RECOVER_STATUS and has removed the ACL, and the colleague has read the result: $SAID"
ok
