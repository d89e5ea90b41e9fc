# A job is killed after a drain, and is started again with a $FERRY_HOME that has never had its record, and then with one that has lost it.
# Rule (seals.md): the seal on the first node refuses both, but no job in another directory. In a control run the first job is not drained.
. "$CASES/store.bash"
make_site 2
! control || { must_drain() { :; }; has_record() { :; }; }
leave_store
kill_job
rerun() { ferry run --launcher ssh --ssh "$SCRATCH/ssh" --host $N0 --wdir "$DISK/$1" -n 1 cat restart 2>"$ERR"; }
must_not_read_old_file() {
  seen=$(rerun run) || { grep -q 'has no record of it' "$ERR" || fail "the launch gives another reason: $(tail -1 "$ERR")"; return; }
  [[ $seen == "day 18" ]] || fail "the new job read \"$seen\" and ended with 0"
}
FERRY_HOME=$SCRATCH/other-home must_not_read_old_file
rm -r "$FERRY_HOME/returns"
must_not_read_old_file
on $N0 'mkdir other; echo 1 >other/restart'
rerun other >/dev/null || fail "a job in another directory is refused: $(tail -1 "$ERR")"
must_recover --host $HOSTS --launcher ssh --ssh "$SCRATCH/ssh"
[[ $(rerun run) == "day 18" ]] || fail "the job is still refused: $(tail -1 "$ERR")"
ok
