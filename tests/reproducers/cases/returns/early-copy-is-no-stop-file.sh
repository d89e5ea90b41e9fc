# Rank 1 moves to rank 0's first node, which then gets early copies of a small file of rank 0's, in the directory that both work in.
# Rule (early-copies.md): they are not passed on to rank 1, as a file of the user's is. In a control run rank 0 writes nothing.
. "$CASES/early.bash"
make_site 3
for node in $N0 $N1; do on $node 'mkdir run; echo grid >run/grid'; done
start_job -n 2 --spares 1
rank 0 true
must_drain $N0 --to $N2
ferry undrain $N0 >>"$DRAINS"
must_drain $N1 --to $N0
control || { rank 0 'echo 1 >state'; await_at_home state 1; }
on $N0 'echo 1 >run/STOP'
await 30 try_rank 1 'test -e STOP' || fail "set-up: the user's file is not passed on"
try_rank 1 'test ! -e state' || fail "rank 1 has got a file of rank 0's"
end_job
((JOB_STATUS == 0)) || fail "the job ended with $JOB_STATUS: $(complaint)"
ok
