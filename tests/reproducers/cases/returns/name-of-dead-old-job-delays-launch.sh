# All eight nodes of a job of ferry 0.2.0 lose power with its launcher. ferry is upgraded, and the job starts under the same name on another node.
# Rule: the launch does not wait for each silent node in turn. In a control run both releases are this one.
. "$CASES/upgrade.bash"
DISK_SIZE=4M make_site 9
other=${HOSTS##*,} HOSTS=${HOSTS%,*}
on $N0 'mkdir run'
start_job --job ocean -n 1 --spares 7 --rejoin manual
rank 0 true
upgrade
kill -KILL $JOB
for node in ${HOSTS//,/ }; do cut_off $node; done
kill_nodes ${HOSTS//,/ }
began=$SECONDS
ferry run --job ocean --launcher ssh --ssh "$SCRATCH/ssh" --host $other -n 1 true 2>>"$ERR" || fail "the job was refused: $(tail -1 "$ERR")"
echo "took $((SECONDS - began)) s" >>"$ERR"
((SECONDS - began < 15)) || fail "the launch took $((SECONDS - began)) s"
ok
