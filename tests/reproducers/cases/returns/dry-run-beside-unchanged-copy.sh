# A rank only reads its input, moves, and exits before the job does. Its spare then gets a --dry-run, and any discard there is slow.
# Rule: the spare keeps the copy, and after the job the first node has nothing of ferry's. A control run has no dry run.
. "$CASES/early.bash"
make_site 3
on $N0 'mkdir run; echo grid >run/grid'
on $N1 'mkdir run'
start_job -n 2 --spares 1 --rejoin manual sh -c '"$@"; [ $OMPI_COMM_WORLD_RANK = 0 ] || until [ -e $2/end ]; do sleep 0.1; done' sh
rank 0 true
must_drain $N0 --to $N2
[[ $(on $N0 'ls -A') == *-seal-* ]] || fail "set-up: the node has no seal"
touch "$ORDERS/stop"
await 30 grep -qrs 'rank 0: ended' "$FERRY_HOME/logs" || fail "set-up: rank 0 has not ended"
touch "$FERRY_HOLD_POINTS/exited.discard"
control || must_drain $N2 --dry-run
rm -f "$FERRY_HOLD_POINTS"/exited.discard*
touch "$ORDERS/end"
end_job
((JOB_STATUS == 0)) || fail "the job ended with $JOB_STATUS: $(complaint)"
[[ $(on $N0 'ls -A') == run ]] || fail "the node has: $(on $N0 'ls -A')"
grep -qrs "files: bringing .* back to $N0" "$FERRY_HOME/logs" || fail "the dry run has discarded the copy"
ok
