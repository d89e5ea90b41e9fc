# /var/cuda leads through a second link to a file server, as /usr/local/cuda does through /etc/alternatives. The job uses neither, and the server hangs.
# Rule: MUST MOVE. In a control run the server answers.
AS_USER=1
need bindfs
. "$CASES/machines.bash"
make_machines 2
for node in $N0 $N1; do
  inside $node sh -ec 'cd /var; mkdir -p export/cuda apps alternatives; bindfs -o attr_timeout=0,entry_timeout=0 export apps
    ln -s /var/apps/cuda alternatives/cuda; ln -s /var/alternatives/cuda cuda'
done
WORK=/scratch start_job -n 1 --spares 1 "${SHARED[@]}" "${ACCEPT_FUSE[@]}"
rank 0 'echo "day 9" >log'
for process in $(processes_on $N0); do [[ $(</proc/$process/comm) != bindfs ]] || server=$process; done
control || kill -STOP $server
ferry drain $N0 >>"$DRAINS" 2>&1
DRAIN_STATUS=$?
kill -CONT $server
((DRAIN_STATUS == 0)) || fail "the drain exited with $DRAIN_STATUS: $(drain_complaint)"
rank 0 'cat log'
end_job
must_not_harm "day 9"
