# NO DRAIN: --interface names a tunnel, and someone who drops its packets waits for the messages outside it.
# Rule: no MPI message is seen outside the tunnel, and the job goes on once the tunnel is back.
. "$CASES/tunnels.bash"
control || touch cut
"$FERRY" run --bind-to none --launcher none --key key --host 10.8.0.10,10.8.0.11 --interface tun0 \
  -n 2 ./program >"$OUT" 2>"$ERR" &
JOB=$!
control || await 30 grep -q "cannot connect" "$ERR" || fail "set-up: no warning: $(complaint)"
rm -f cut
await 60 ready_or_over || fail "the job stands still although the tunnel is back"
must_stay_in_tunnel
