# Only the spare has mounted some file servers, and they hang. The first node has the empty mount points. The job uses none of them.
# Rule: MUST MOVE. In a control run the servers answer.
AS_USER=${AS_USER:-1}
need bindfs
. "$CASES/machines.bash"
make_machines 2
for node in $N0 $N1; do inside $node sh -ec "cd /var; for i in \$(seq ${COUNT:-20}); do mkdir export\$i archive\$i; done"; done
inside $N1 sh -ec "cd /var; for i in \$(seq ${COUNT:-20}); do bindfs -o attr_timeout=0,entry_timeout=0 export\$i archive\$i; done"
WORK=/scratch start_job -n 1 --spares 1 "${SHARED[@]}" "${ACCEPT_FUSE[@]}"
rank 0 'echo "day 9" >log'
servers=
for process in $(processes_on $N1); do [[ $(</proc/$process/comm) != bindfs ]] || servers+=" $process"; done
control || kill -STOP $servers
began=$SECONDS
timeout 80 "${AS[@]}" "$FERRY" drain $N0 >>"$DRAINS" 2>&1
DRAIN_STATUS=$? took=$((SECONDS - began))
kill -CONT $servers
((DRAIN_STATUS == 0)) || fail "the drain exited with $DRAIN_STATUS after $took s: $(drain_complaint)"
rank 0 'cat log'
end_job
must_not_harm "day 9"
