# NO DRAIN: an ordinary user's rank runs ssh, as scp and rsync do to send a result away. The site has a file of root's in /etc/ssh/ssh_config.d.
# Rule: ssh reads its settings, as under mpirun. It connects to nothing here.
need ssh
mkdir -m 755 settings settings/ssh_config.d
echo 'Include /etc/ssh/ssh_config.d/*.conf' >settings/ssh_config
echo 'Port 2222' >settings/ssh_config.d/site.conf
chmod 644 settings/ssh_config settings/ssh_config.d/site.conf
mount --bind settings /etc/ssh
mkdir user
chmod 755 "$SCRATCH"
chown 1 "$SCRATCH" "$TMPDIR" user
launcher=("$FERRY" run --local 1)
! control || launcher=(mpirun.openmpi)
setpriv --reuid 1 --regid 1 --clear-groups env "HOME=$PWD/user" "${launcher[@]}" --bind-to none -n 1 \
  sh -c 'ssh -TG localhost | grep ^port' >"$OUT" 2>"$ERR"
JOB_STATUS=$?
((JOB_STATUS == 0)) || fail "the job ended with $JOB_STATUS: $(grep -m1 -v ^ferry: "$ERR")"
must_be_right "port 2222"
