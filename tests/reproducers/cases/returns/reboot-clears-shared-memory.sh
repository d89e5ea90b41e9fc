# A moved rank writes a temporary file in /dev/shm, the job is killed, and the spare's /dev/shm is cleared.
# `ferry recover` must say so once, and the next job must run without --gone. In a control run there is no such file, and nothing to say.
. "$CASES/store.bash"
make_site 2
for node in $N0 $N1; do inside $node mount -t tmpfs shm /dev/shm; done
leave_store
control || { rank 0 'echo 1 >/dev/shm/part'; sleep 3; }
kill_job
inside $N1 mount -t tmpfs shm /dev/shm
control || must_not_recover
must_recover
next_job_runs || fail "the node stays barred: $(tail -1 "$ERR")"
ok
