# MUST MOVE: the job removes another user's file from a shared directory after the first pass over its files. The destination has one of that name.
# Rule: the drain succeeds, and the file stays removed.
build quiet.c
stage() { echo old >restart; chown 4321 restart; }
mkdir holds
export FERRY_HOLD_POINTS=$PWD/holds
. "$CASES/own_disks.bash"
start -n 1 sh -c '(until [ -e remove ]; do sleep 0.05; done; rm disk/restart; touch removed) & ./program; cat disk/restart 2>/dev/null || echo none'
touch holds/source.flush
drain 0 &
order=$!
control || await 30 test -e holds/source.flush.held || fail "set-up: the first pass did not end"
touch remove
await 30 test -e removed || fail "set-up: the rank did not remove the file"
rm -f holds/source.flush.held
wait $order
DRAIN_STATUS=$?
finish
must_move none
