# NO DRAIN: an ordinary user's rank runs a set-group-ID helper that writes to a spool, as `mail` does with postdrop.
# Rule: the helper has its group, as under mpirun.
mkdir -m 770 spool
cp /usr/bin/tee drop
chgrp 8 spool drop
chmod 2755 drop
mkdir user
chmod 755 "$SCRATCH"
chown 1 "$SCRATCH" "$TMPDIR" user
as_user=(setpriv --reuid 1 --regid 1 --clear-groups env "HOME=$PWD/user")
"${as_user[@]}" ./drop spool/trial </dev/null || skip "needs set-ID programs"
launcher=("$FERRY" run --local 1)
! control || launcher=(mpirun.openmpi)
"${as_user[@]}" "${launcher[@]}" --bind-to none -n 1 sh -c 'echo result | ./drop spool/letter' >"$OUT" 2>"$ERR"
JOB_STATUS=$?
((JOB_STATUS == 0)) || fail "the job ended with $JOB_STATUS: $(grep -m1 -v ^ferry: "$ERR")"
must_be_right result
