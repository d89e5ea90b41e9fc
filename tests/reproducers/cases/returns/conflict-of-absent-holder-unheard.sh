# A job's files have come home without a launcher, with a conflict in its log. The spare is then switched off.
# Rule (store-records.md): the next launch names the conflict, and so does `ferry recover`, once, with status 1. A control run has no conflict.
. "$CASES/unheard.bash"
end_unheard true
cut_off $N1
next_job_runs || fail "the next job is refused: $(complaint)"
recover
if ! control; then
  grep -q 'another version' "$ERR" || fail "the launch has not named the conflict"
  [[ $RECOVER_STATUS == 1 && $SAID == *"another version"* ]] || fail "recover exited $RECOVER_STATUS: $SAID"
fi
recover || fail "the second recover exited $RECOVER_STATUS: $SAID"
ok
