# No two hosts share their records. A job's launcher is killed, its rank is drained, and its files go home at its end. The spare is then switched off.
# Rule: a new job starts on the first node, which has all its files. In a control run the spare stays on.
. "$CASES/detached.bash"
make_site 2
CONTROL=0 leave_unwatched_store
touch "$ORDERS/stop"
await 30 inside $N1 grep -rqs '"stage":"removed"' "$FERRY_HOME/returns" || fail "set-up: the files did not go home"
kill_nodes $N0 $N1
control || switch_off $N1
began=$SECONDS
next_job_runs || fail "\"$(at_home)\" is at home, but: $(tail -1 "$ERR")"
((SECONDS - began < 5)) || fail "the launch took $((SECONDS - began)) s"
ok
