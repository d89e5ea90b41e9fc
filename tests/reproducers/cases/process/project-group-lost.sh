# NO DRAIN: an ordinary user's wrapper runs `sed -i`, `gzip` and `cp -p` on a file of mode 640 that belongs to a project's group.
# Rule: as under mpirun, the results keep that group. At the least, the user's primary group gains no right to them.
as_user() { setpriv --reuid nobody --regid 50 --groups 100 "$@"; }
as_user test -x "$FERRY" || skip "the user nobody cannot run ferry"
echo day 5 >namelist
chown -R nobody "$SCRATCH"; chgrp 100 namelist; chmod 640 namelist
if control; then launcher=(mpirun.openmpi); else launcher=("$FERRY" run --local 1); fi
HOME=$PWD as_user "${launcher[@]}" --bind-to none -n 1 sh -ec 'cp -p namelist copy; gzip -k namelist; sed -i s/5/6/ namelist' >"$OUT" 2>"$ERR"
JOB_STATUS=$?
stat -c '%g %a' copy namelist.gz namelist | xargs >"$OUT"
must_be_right "100 640 100 640 100 640"
