# Job b's roll holds the shared spare when job a drains it. HOW=return: b has no agent there after a reboot, and is about to start one.
# Rule: the drain does not say "may lose power", since b opens the node by itself. In a control run b's user has drained it too.
. "$CASES/operator.bash"
build ../control/idle.c
make_ssh_hosts 3
run_job() { mkdir $1; cd $1; exec "$FERRY" run --job $1 --bind-to none --ssh "$SSH" --host 10.9.0.10,10.9.0.11,10.9.0.12 --spares 1 "${SHARED_DISK[@]}" -n 2 ../program; }
run_job a >"$SCRATCH/a.log" 2>&1 &
run_job b >"$OUT" 2>"$ERR" &
JOB=$!
await 30 test -e a/ready -a -e b/ready || fail "set-up: $(complaint)"
if [[ ${HOW:=roll} == roll ]]; then
  order roll --no-reboot --job b --stay-on --exec 'touch begun; until [ -e stop ]; do sleep 0.1; done' 10.9.0.12 &
  await 30 test -e begun || fail "set-up: $(last_words)"
else
  order drain --job b --stay-on 10.9.0.12 || fail "set-up: $(last_words)"
  kill -STOP $(pgrep -f 'ferry watch')
  reboot 2
  order undrain --job a 10.9.0.12 || fail "set-up: $(last_words)"
fi
control && order drain --job b --stay-on 10.9.0.12
if order drain --job a 10.9.0.12; then control || fail "exit 0: $(last_words)"; else ! control || fail "$(last_words)"; fi
kill -CONT $(pgrep -f 'ferry watch')
touch a/stop b/stop; finish
must_be_right "${BOTH[@]}"
