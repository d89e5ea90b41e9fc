# NO DRAIN: two ranks of one node talk under a `ulimit -f` that is below the size of a link's memory.
# Rule: with 100 KiB the job gives its result, and with 8 KiB it stops and names the limit. A control run has no limit.
build
run_under() {
  timeout 25 "$FERRY" run --bind-to none --local 1 -n 2 bash -c "ulimit -f $1; exec ./program" >"$OUT" 2>"$ERR"
  JOB_STATUS=$?
  ((JOB_STATUS != 124)) || fail "the job hangs under ulimit -f $1"
}
control && { run_under unlimited; must_be_right 3 3; }
run_under 8
((JOB_STATUS == 125)) && grep -q "ulimit -f" "$ERR" || fail "under ulimit -f 8 the job ended with $JOB_STATUS: $(complaint)"
run_under 100
must_be_right 3 3
