# NO DRAIN: a script sets its umask, and its host list calls its own host by an address or an alias.
# Rule: the rank there has the script's umask, as under mpirun.
. "$CASES/rules.bash"
start_ssh_hosts 1
/usr/sbin/sshd -De -f "$SCRATCH/server" 2>>"$SCRATCH/sshd.txt" &
await 10 listens 0.0.0.0:22 || fail "set-up: sshd did not start"
echo "10.9.0.1 front-ib" >>/etc/hosts
umask 057
for host in 10.9.0.1 front-ib; do
  mpirun_line --host $host,n0 -n 2 sh -c '[ $OMPI_COMM_WORLD_RANK = 1 ] || umask'
  expect 0 0057
done
ok
