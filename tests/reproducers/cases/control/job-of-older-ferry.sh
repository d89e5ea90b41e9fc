# A contact file has the form that an older ferry gave it.
# Rule: a command that finds no job names that file. A control run has none.
mkdir -p "$FERRY_HOME/jobs"
control || echo '{"id":"00000000000000ab","job":"old","key":"00","nodes":[]}' >"$FERRY_HOME/jobs/00000000000000ab.json"
"$FERRY" status 2>"$ERR" && fail "it has found a job"
control || grep -q 'ab.json.*older ferry' "$ERR" || fail "$(complaint)"
ok
