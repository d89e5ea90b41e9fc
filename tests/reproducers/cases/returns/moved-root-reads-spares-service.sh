# A job of root's works in /data/run, beside a directory that looks like a database's. After a drain the rank enters that directory and reads a file. It then moves once more.
# Rule (local-files.md): it reads its first node's file, or the job ends with 125 and names that file. A control run has no drain.
MACHINES=3
. "$CASES/database.bash"
control || must_drain $N0 --to $N1
rank 0 'cd /data/service; cat node'
control || must_drain $N1 --to $N2
end_job
grep -qx $N0 "$OUT" && must_move $N0
((JOB_STATUS == 125)) && grep -q 'opened /data/service/node' "$ERR" || fail "the job ended with $JOB_STATUS, and has read the file of $(cat "$OUT")"
ok
