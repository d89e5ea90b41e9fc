# The job works in a colleague's project directory. Just before the store is mounted on the spare, the colleague puts a tree of her own at its path.
# Rule (security.md): the rank never sees her files. The move may fail.
. "$CASES/site.bash"
export FERRY_HOLD_POINTS=$PWD/points
mkdir -m 777 "$FERRY_HOLD_POINTS"
CASES=$CASES/../returns AS_USER=1
. "$CASES/site.bash"
make_site 2
for node in $N0 $N1; do inside $node sh -ec "cd '$DISK'; chown 0:0 .; install -d -o 2002 bob; install -d -o 2002 -m 1777 bob/project"; done
WORK=$DISK/bob/project/run
on $N0 "mkdir '$WORK'; echo own >'$WORK/input'"
start_job -n 1 --spares 1 --rejoin manual
rank 0 true
touch "$FERRY_HOLD_POINTS/source.freeze"
ferry drain $N0 --method stop-and-copy >>"$DRAINS" 2>&1 &
drain=$!
await 40 test -e "$FERRY_HOLD_POINTS/source.freeze.held" || fail "set-up: the move does not come to its freeze"
inside $N1 setpriv --reuid 2002 --regid 2002 --clear-groups sh -ec "cd '$DISK/bob'; umask 0; store=\$(cd project; echo .ferry-store-*)
  mv project old; mkdir -p project/\$store/tree/run; echo hers >project/\$store/tree/run/input" || fail "set-up: the colleague cannot exchange the store"
rm "$FERRY_HOLD_POINTS"/*.held
wait $drain
try_rank 0 "grep -qx own $WORK/input" || fail "the rank has lost its input: $(tail -1 "$DRAINS")"
grep -q 'another user has replaced' "$DRAINS" || fail "nothing has checked the mount: $(tail -1 "$DRAINS")"
end_job
((JOB_STATUS == 0)) || fail "the job ended with $JOB_STATUS: $(tail -1 "$ERR")"
ok
