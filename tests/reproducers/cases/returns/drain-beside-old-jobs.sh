# ferry is upgraded while N0 runs a one-host job of 0.2.0, and N2 the launcher of another. A new job's drains empty N0 and N2.
# Rule (draining.md): a machine with another job's node or `ferry run` must stay on. In a control run both releases are this one.
. "$CASES/upgrade.bash"
make_site 4
for node in ${HOSTS//,/ }; do on $node 'mkdir run'; inside $node mount -t tmpfs run /run; done
start_from() {
  mkdir "$TOP/$2"
  inside "$1" "${AS[@]}" "$FERRY" run --bind-to none --job "${@:2}" -n 1 "$TOP/program" "$TOP/$2" 2>>"$ERR" &
  JOB=$!
  ORDERS=$TOP/$2 rank 0 true
}
start_from $N0 alone
start_from $N2 remote --launcher ssh --ssh "$SCRATCH/ssh" --host $N3
upgrade
HOSTS=$N0,$N1,$N2 start_job --job new -n 1 --spares 2
rank 0 true
wrong=
ferry drain --job new $N0 --to $N1 >>"$DRAINS" 2>&1 && wrong+="; drain beside its ranks"
ferry drain --job new $N2 >>"$DRAINS" 2>&1 && wrong+="; drain beside its launcher"
inside $N2 "$FERRY" drain --here >>"$DRAINS" 2>&1 && wrong+="; drain --here beside its launcher"
[[ -z $wrong ]] || fail "exit 0, although an older job needs the machine$wrong"
(($(grep -c 'must stay on' "$DRAINS") == 3)) || fail "set-up: $(drain_complaint)"
ok
