# A job of root's works in /data/run, beside a directory that looks like a database's. After a drain the rank asks whether a file is there, which only its first node has.
# Rule (local-files.md): it finds that file, or the job ends with 125 and names the directory. A control run has no drain.
. "$CASES/database.bash"
control || must_drain $N0
rank 0 'test -e ../service/table && echo found || echo missing'
end_job
grep -qx found "$OUT" && must_move found
((JOB_STATUS == 125)) && grep -q /data/service "$ERR" || fail "the job ended with $JOB_STATUS, and has not found the file"
ok
