# NO DRAIN: a rank's script runs a program without MPI, whose libferry.so has another wire version than the agent.
# Rule: ferry says so. A control run has the same version.
control || change='FERRY_WIRE_VERSION=1'
"$FERRY" run --local 1 -n 1 sh -c "${change:-} touch written" >"$OUT" 2>"$ERR"
control || grep -q 'wire version' "$ERR" || fail "the program has run, and nothing was said"
ok
