# A drain is about to discard the unchanged copy of a rank that has exited, and has not put that on record.
# Rule (seals.md): the first node keeps its seal until then. In a control run the discard is not held.
. "$CASES/early.bash"
make_site 3
on $N0 'mkdir run; echo grid >run/grid'
on $N1 'mkdir run'
start_job -n 2 --spares 1 --rejoin manual sh -c '"$@"; [ $OMPI_COMM_WORLD_RANK = 0 ] || until [ -e $2/end ]; do sleep 0.1; done' sh
rank 0 true
must_drain $N0 --to $N2
touch "$ORDERS/stop"
await 30 grep -qrs 'rank 0: ended' "$FERRY_HOME/logs" || fail "set-up: rank 0 has not ended"
has_seal() { [[ $(on $N0 'ls -A') == *-seal-* ]]; }
control || touch "$FERRY_HOLD_POINTS/exited.discard"
ferry drain $N2 >>"$DRAINS" 2>&1 &
if ! control; then
  await_point exited.discard
  ! await 2 eval '! has_seal' || fail "the seal has gone while the copy is on record"
  rm "$FERRY_HOLD_POINTS/exited.discard.held"
fi
await 30 eval '! has_seal' || fail "the seal stays"
ok
