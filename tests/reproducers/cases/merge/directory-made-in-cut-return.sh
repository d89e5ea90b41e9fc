# A job is killed while its many new directories are made on the first node. After `ferry recover` each must have its mode.
# The cut is tried until it falls between a directory's making and its mode. In a control run the job just ends.
MKFS="-N 60000" DISK_SIZE=128M
. "$CASES/site.bash"
make_site 2
on $N0 'mkdir run'
start_job -n 1 --spares 1
rank 0 true
must_drain $N0
rank 0 'mkdir -m 755 $(seq 10000 29999)'
closed() { on $N0 'find run -type d ! -perm 755'; }
if control; then
  end_job
else
  agents=$(processes_on $N0)
  touch "$ORDERS/stop"
  await 60 on $N0 'test -d run/10000' || fail "set-up: the return does not begin"
  for _ in {1..30}; do
    kill -STOP $agents 2>/dev/null
    [[ -z $(closed) ]] || break
    kill -CONT $agents 2>/dev/null
    sleep 0.002
  done
  job_runs || fail "set-up: the return was not cut"
  kill_job
  recover || fail "recover exits $RECOVER_STATUS: $SAID"
fi
[[ -z $(closed) ]] || fail "recover exits 0, but $(closed) has the mode 700 in place of 755"
ok
