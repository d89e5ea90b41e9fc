# MUST NOT HARM: two nodes are drained at once onto a spare whose disk has room for the files of only one.
# Rule: the lack of room costs only a move. The rank that arrives first can go on writing its restart file.
. "$CASES/site.bash"
make_site 3
for node in $N0 $N1; do on $node 'mkdir run; head -c 32M /dev/urandom >run/input'; done
HOSTS=$N0:1,$N1:1,$N2:2
start_job -n 2 --spares 1 --rejoin manual
rank 1 true
rank 0 "(until [ -e '$ORDERS/enough' ]; do head -c 1M /dev/zero >next && mv next restart || touch '$ORDERS/failed'; sleep 0.05; done) &"
control || ferry drain $N1 --bandwidth 4MB/s >>"$DRAINS" 2>&1 &
slow=$!
sleep 1
ferry drain $N0 >>"$DRAINS" 2>&1
wait $slow
touch "$ORDERS/enough"
end_job
[[ ! -e $ORDERS/failed ]] || fail "a write of rank 0 failed: $(grep -m1 '^head' "$ERR")"
((JOB_STATUS == 0)) || fail "the job ended with $JOB_STATUS: $(complaint)"
ok
