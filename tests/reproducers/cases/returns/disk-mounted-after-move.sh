# After an ordinary user's rank has arrived, the spare mounts a disk that everybody may write.
# Rule (local-files.md): the rank's write there fails, or the job ends with 125 and names the file. Soon every write there fails. Its own files stay writable. A control run has no drain.
AS_USER=1
. "$CASES/machines.bash"
make_machines 2
inside $N1 sh -ec 'mkdir /var/disk; mount --make-shared /'
WORK=/var/tmp start_job -n 1 --spares 1 "${SHARED[@]}"
rank 0 'echo "day 9" >log'
control || must_drain $N0
inside $N1 sh -ec 'mount -t tmpfs late /var/disk'
rank 0 '(echo result >/var/disk/result) 2>/dev/null || true'
await 20 try_rank 0 'test ! -w /var/disk' || fail "the rank can still write on the new disk"
rank 0 'echo "day 18" >>log; xargs <log'
end_job
inside $N1 test -s /var/disk/result || must_move "day 9 day 18"
((JOB_STATUS == 125)) && grep -q /var/disk/result "$ERR" || fail "the job ended with $JOB_STATUS, and its result is on the spare"
ok
