# The launcher gets SIGTERM while a move commits. The rank saves its state on SIGTERM.
# Rule (ferry-stop: "The ranks get SIGTERM, and SIGKILL two seconds later"): it saves its state.
# Cause: Ranks::adopt() in agent/hosting/ranks.cpp kills a rank that arrives on a node that has heard of the job's end.
# In a control run the signal comes before the commit, with the rank frozen.
cat >model.py <<'END'
import signal, sys, time
signal.signal(signal.SIGTERM, lambda *_: (open("saved", "w").close(), sys.exit()))
open("ready", "w").close()
time.sleep(600)
END
mkdir holds
export FERRY_HOLD_POINTS=$PWD/holds
point=holds/destination.resume
control && point=holds/destination.copy
start -n 1 /usr/bin/python3 model.py
touch $point
"$FERRY" drain local0 --to local2 --method stop-and-copy >>"$DRAINS" 2>&1 &
await 60 test -e $point.held || fail "set-up: the move has not got there: $(drain_complaint)"
kill -TERM $JOB
await 30 grep -qs 'job: ends with' "$FERRY_HOME"/logs/local2.log || fail "set-up: the destination has not heard of the stop"
rm $point.held
wait $JOB
[[ -e saved ]] || fail "the rank has had no SIGTERM: $(grep -ho 'rank 0: ended.*' "$FERRY_HOME"/logs/*.log)"
ok
