# NO DRAIN: an ordinary user's rank asks winbindd, as each look-up of a name does on a site that uses it.
# Rule: it gets an answer, as under mpirun.
need winbindd; need wbinfo
mount -t tmpfs -o mode=755 run /run
mkdir /run/samba state user
printf '%s\n' '[global]' {'private dir',{lock,state,cache}' directory'}"=$PWD/state" >smb.conf
winbindd -F --no-process-group -l "$PWD/state" -s smb.conf < <(sleep 120) &
await 30 wbinfo -p &>/dev/null || fail "set-up: winbindd did not start"
chmod 755 "$SCRATCH"
chown 1 "$SCRATCH" "$TMPDIR" user
launcher=("$FERRY" run --local 1)
! control || launcher=(mpirun.openmpi)
setpriv --reuid 1 --regid 1 --clear-groups env "HOME=$PWD/user" "${launcher[@]}" --bind-to none -n 1 wbinfo -p >"$OUT" 2>"$ERR"
JOB_STATUS=$?
must_be_right "Ping to winbindd succeeded"
