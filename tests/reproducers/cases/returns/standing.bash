# use_standing_agents: after make_site. Each start_job then takes its own --host.
. "$CASES/store.bash"
use_standing_agents() {
  local node
  (umask 077; od -An -N32 -tx1 /dev/urandom | tr -d ' \n' >key; chown $OWNER key)
  for node in ${HOSTS//,/ }; do start_agent $node; done
  start_job() {
    rm -f "$ORDERS"/*
    "${AS[@]}" "$FERRY" run --bind-to none --launcher none --key "$TOP/key" --wdir "$DISK/run" "$@" \
      "$TOP/program" "$ORDERS" >>"$OUT" 2>>"$ERR" &
    JOB=$!
  }
}
start_agent() {
  inside "$1" "${AS[@]}" "$FERRY" agent --key "$TOP/key" --log-dir "$TOP/logs-$1" &
  await 10 inside "$1" sh -c 'ss -Hltn | grep -q :7600' || fail "set-up: the agent of $1 did not start"
}
