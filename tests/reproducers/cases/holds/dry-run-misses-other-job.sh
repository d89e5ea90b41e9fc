# Job b runs with a plain `ferry run` on one of job a's hosts. A dry run of that node's drain is made. HOW=--no-wait gives that option instead.
# Rule (draining.md): a dry run makes every check, so it fails if the drain does. A control run makes the real drain.
. "$CASES/../operator/operator.bash"
build ../control/idle.c
make_ssh_hosts 3
mkdir a b
(cd a; exec "$FERRY" run --job a --bind-to none --ssh "$SSH" --host 10.9.0.10,10.9.0.11,10.9.0.12 --spares 1 "${SHARED_DISK[@]}" -n 2 ../program) >"$SCRATCH/a.log" 2>&1 &
$SSH 10.9.0.11 "cd $PWD/b; FERRY_HOME=$FERRY_HOME $FERRY run --job b --bind-to none -n 2 ../program" >"$OUT" 2>"$ERR" &
JOB=$!
await 30 test -e a/ready -a -e b/ready || fail "set-up: $(complaint)"
order drain --job a 10.9.0.11 $(control || echo "${HOW:---dry-run}") && fail "exit 0 beside the launcher and both ranks of job b: $(last_words)"
grep -q 'must stay on: job b' "$DRAINS" || fail "the drain says: $(last_words)"
touch a/stop b/stop; finish
must_be_right "${BOTH[@]}"
