# A job of root's works in /data/run. On each node a service without a socket there keeps a large file open in /data/service, and writes it during the job.
# Rule (local-files.md): MUST MOVE. That directory stays. The rank reads it only when it is back on its first node, so the job ends with 0. A control run has no drain.
. "$CASES/database.bash"
control || { must_drain $N0; ferry undrain $N0 >/dev/null; }
! inside $N1 sh -c 'ls /data/.ferry-store-*/tree/service/table' >/dev/null 2>&1 || fail "the service's directory has travelled"
rank 0 'echo "day 9" >field; cat field'
control || must_drain $N1
rank 0 'cat ../service/node'
end_job
must_move "day 9" $N0
