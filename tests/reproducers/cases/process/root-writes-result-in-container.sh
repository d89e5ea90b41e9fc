# MUST NOT HARM: a moved job of root's writes its result outside its roots, on an overlay, where the kernel does not name what has changed.
# Rule (local-files.md): ferry names the file, and the job ends with 125. In a control run the rank has not moved.
OVERLAY=1
. "$CASES/system_disks.bash"
drain 0 || fail "set-up: $(drain_complaint)"
in_rank 'echo "day 18" >/var/mail/app/result'
finish
control && must_not_harm
((JOB_STATUS == 125)) && grep -q '^ferry:   /var/mail/app/result$' "$ERR" ||
  fail "the job ended with $JOB_STATUS, and ferry names the result $(grep -c app/result "$ERR") times"
[[ $(grep -c '^ferry:   ' "$ERR") == 1 ]] || fail "ferry names more than the result: $(grep '^ferry:   ' "$ERR")"
ok
