# NO DRAIN: a faulty program's root skips a broadcast, and waits in the next barrier. In a control run it skips a reduction.
# Rule: the job stops with 125 and says that the ranks disagree.
build
timeout 30 "$FERRY" run --bind-to none --local "${NODE_COUNT:-2}" -n 4 ./program $(control && echo reduction) >"$OUT" 2>"$ERR"
JOB_STATUS=$?
((JOB_STATUS != 124)) || fail "the job hangs without a word"
((JOB_STATUS == 125)) && grep -q disagree "$ERR" || fail "the job ended with $JOB_STATUS: $(complaint)"
ok
