# A job moves in beside another, which has never moved. The user stops that other job by a stop file on its node.
# Rule: the moved job, which takes any stop file that it finds, gets none, and the other finds its own. A control run moves nothing.
. "$CASES/site.bash"
make_site 2
for node in $N0 $N1; do on $node 'mkdir run'; done
start_job -n 1 --spares 1 --rejoin manual
rank 0 true
control || must_drain $N0
ferry run --bind-to none --launcher ssh --ssh "$SCRATCH/ssh" --host $N1 --wdir "$DISK/run" -n 1 \
  sh -c "touch '$TOP/begun'; until [ -e '$TOP/look' ]; do sleep 0.1; done; ls" >"$SCRATCH/other.log" 2>&1 &
other=$!
await 30 test -e begun || fail "set-up: the other job did not start"
on $N1 'touch run/STOP'
rank 0 'sleep 3; if [ -e STOP ]; then rm STOP; echo stopped early; sleep 3; else echo ran to its end; fi'
touch look
wait $other
end_job
grep -qx STOP "$SCRATCH/other.log" || fail "the other job's stop file is gone, and the moved job $(<"$OUT")"
must_be_right "ran to its end"
