# A rank writes its output, moves, and exits without another change. Its first node loses its disk, and the spare is drained.
# That drain may fail, but must not remove the only copy: the output must be at home after the job.
. "$CASES/site.bash"
make_site 4
for node in $N0 $N1; do on $node 'mkdir run'; done
"${AS[@]}" "$FERRY" run --launcher ssh --ssh "$SCRATCH/ssh" --host "$HOSTS" --wdir "$DISK/run" -n 2 --spares 2 sh -c "
  echo 'nine days' >history; sync history; touch $ORDERS/ready.\$OMPI_COMM_WORLD_RANK
  until [ -e $ORDERS/stop ] || [ -e $ORDERS/stop.\$OMPI_COMM_WORLD_RANK ]; do sleep 0.1; done" >>"$OUT" 2>>"$ERR" &
JOB=$!
await 30 test -e "$ORDERS/ready.1" || fail "set-up: the job did not start: $(complaint)"
must_drain $N1 --to $N2
touch "$ORDERS/stop.1"
await 30 eval 'ferry status --json | grep -q \"exited\"' || fail "set-up: the rank did not exit"
on $N1 'rm -r run'
control || ferry drain $N2 >>"$DRAINS" 2>&1
end_job
inside $N1 grep -rq "nine days" "$DISK" || fail "the job ended with $JOB_STATUS, and its output is not at home"
ok
