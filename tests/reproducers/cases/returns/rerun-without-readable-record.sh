# A drained job is killed and started again, once while none of its records can be read, and once while none of its logs can.
# Rule (store-records.md): no rank begins while ferry cannot tell whether its node is outdated. In a control run all can be read.
AS_USER=1
. "$CASES/store.bash"
make_site 2
leave_store
kill_job
for ending in json stores; do
  control || chmod 0 "$FERRY_HOME"/returns/*.$ending
  seen=$(ferry run --launcher ssh --ssh "$SCRATCH/ssh" --host $N0 -n 1 cat "$DISK/run/restart" 2>"$ERR")
  (($? == 125)) || fail "with unreadable .$ending files, the new job read \"$seen\""
  control || grep -q "cannot tell whether job" "$ERR" || fail "the launch gives another reason: $(tail -1 "$ERR")"
  chmod 600 "$FERRY_HOME"/returns/*
done
must_recover
next_job_runs || fail "the next job is refused: $(tail -1 "$ERR")"
ok
