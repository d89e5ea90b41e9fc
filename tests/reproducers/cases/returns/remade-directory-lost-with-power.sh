# Root's rank makes three of a colleague's directories anew, and is drained. Its first node loses power before it has synced.
# Rule: the job ends with 0, and each directory has the rank's owner, mode and files. A control run has no drain.
AS_USER=0
. "$CASES/unsynced.bash"
with_lost_power 'mkdir -m 777 bare team used; echo 1 | tee team/table >used/table; chown -R 1234:1234 bare team used' \
  'rm -r bare team used; mkdir -m 750 bare team used; echo 2 >used/table' 'echo 3 >team/new'
found=$(on $N0 'cd run; stat -c %u:%a bare team used; cat used/table team/*' | xargs)
[[ $JOB_STATUS == 0 && $found == "0:750 0:750 0:750 2 3" ]] || fail "status $JOB_STATUS, and the first node has $found"
ok
