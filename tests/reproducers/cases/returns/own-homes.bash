# A site of three hosts that share nothing of $FERRY_HOME, for a job on the first two.
. "$CASES/store.bash"
make_site 3
HOSTS=$N0,$N1
"${AS[@]}" mkdir -p -m 700 "$FERRY_HOME"
for node in $N0 $N1 $N2; do inside $node mount -t tmpfs -o uid=$OWNER,mode=700 own "$FERRY_HOME"; done
job_runs() { :; }
replace_from() { inside "$1" "${AS[@]}" "$FERRY" replace "$2" $N2 >>"$DRAINS" 2>&1 || fail "set-up: $(drain_complaint)"; }
