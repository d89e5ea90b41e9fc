# A moved rank makes a directory for its group, and the spare keeps a copy. After the job the user gives that directory a smaller group and puts a secret there. The first input is staged again. Then comes `ferry recover --drop-copies`.
# Rule: the first group's members still cannot read the secret. In a control run no copy is kept.
. "$CASES/site.bash"
make_site 2
on $N0 'mkdir -m 755 run; echo "day 0" >run/restart'
start_job -n 1 --spares 1
rank 0 true
if control; then must_drain $N0; else must_drain $N0 --deadline 120; fi
rank 0 'mkdir -m 770 out; echo 42 >out/result; echo "day 18" >restart'
end_job
on $N0 'echo "day 0" >run/restart'
inside $N0 chgrp 65532 "$DISK/run/out"
on $N0 'chmod 750 run/out; umask 022; echo secret >run/out/token'
can_read() { inside $N0 setpriv --reuid 65533 --regid $OWNER --clear-groups grep -qsx secret "$DISK/run/out/token"; }
! can_read || fail "set-up: the directory is open"
recover --drop-copies
! can_read || fail "recover exited $RECOVER_STATUS and has turned 750 65532 into $(on $N0 'stat -c "%a %g" run/out'), and another user has read the secret: $SAID"
ok
