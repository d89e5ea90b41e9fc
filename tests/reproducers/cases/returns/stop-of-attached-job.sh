# A job whose drained first node has rebooted is watched by `ferry attach`, and ended by `ferry stop` on that host. The caller then reads its restart file.
# Rule (ferry-stop(1)): status 0 means that the job is gone. In a control run it still has its first launcher.
. "$CASES/store.bash"
make_site 2
leave_store
rank 0 'head -c 4M /dev/urandom >history'
if ! control; then
  kill -KILL $JOB
  ferry attach >>"$OUT" 2>>"$ERR" &
  JOB=$!
  sleep 2
fi
kill_nodes $N0
slow_link $N1 8mbit
ferry stop && [[ $(at_home) != "day 18" ]] && fail "stop exited 0 with \"$(at_home)\" at home"
ok
