# Two nodes whose ranks have exited are cut off while the job ends with 0. Over a minute after their return the next job begins.
# Rule (outages.md): the first job has ended for good, so `ferry drain` finds only the next one.
. "$CASES/ended_in_cut.bash" 0 1
old=$("$FERRY" status 2>&1 | head -1)
build idle.c
rm ready stop
start -n 2 ./program
"$FERRY" drain 10.9.0.11 >>"$DRAINS" 2>&1 || fail "status said \"$old\", and the next job's drain: $(drain_complaint)"
finish
must_be_right "${BOTH[@]}"
