# A moved rank renames its input, which the first node follows. It renames the file back and exits, and its spare is drained while the job goes on.
# Rule (early-copies.md): that copy looks unchanged, but must not be discarded. After the job, the input has its name.
# SECONDS: 300
. "$CASES/files.bash"
make_site 3
on $N0 'mkdir run; echo grid >run/grid'
on $N1 'mkdir run'
start_job -n 2 --spares 1 --rejoin manual sh -c '"$@"; [ $OMPI_COMM_WORLD_RANK = 0 ] || until [ -e $2/end ]; do sleep 0.1; done' sh
rank 0 true
must_drain $N0 --to $N2
rank 0 'mv grid grid.in-use'
comes_true 60 'test ! -e grid' || fail "set-up: the rename does not go ahead"
rank 0 'mv grid.in-use grid'
touch "$ORDERS/stop"
await 60 grep -qrs 'rank 0: ended' "$FERRY_HOME/logs" || fail "set-up: rank 0 has not ended"
ferry drain $N2 >>"$DRAINS" 2>&1
touch "$ORDERS/end"
end_job
left=$(on $N0 'grep -r . | xargs')
[[ "$JOB_STATUS $left" == "0 run/grid:grid" ]] || fail "status $JOB_STATUS, and the first node has $left: $(said)"
ok
