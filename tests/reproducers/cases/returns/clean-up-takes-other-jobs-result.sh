# Two jobs work under one path, each on its own node. Job a leaves its node, and job b is later drained onto it.
# Job a ends and its result goes home. Then job b empties its own working directory.
# Rule: the result of job a is still on its first node. In a control run job b does not move.
. "$CASES/site.bash"
make_site 3
on $N0 'mkdir run; echo "day 0" >run/result.a'
on $N1 'mkdir run; echo scratch >run/work.b'
mkdir "$TOP/orders-b"
HOSTS=$N1,$N0 ORDERS=$TOP/orders-b start_job --job b -n 1 --spares 1
job_b=$JOB
ORDERS=$TOP/orders-b rank 0 true
HOSTS=$N0,$N2 start_job --job a -n 1 --spares 1
rank 0 true
must_drain --job a $N0
ferry undrain --job b $N0 >>"$DRAINS" 2>&1 || fail "set-up: the spare of job b stays closed"
control || must_drain --job b $N1
rank 0 'echo "day 9" >result.a; sync result.a'
end_job
((JOB_STATUS == 0)) && [[ $(on $N0 'cat run/result.a') == "day 9" ]] || fail "set-up: the result of job a did not come home: $(complaint)"
sleep 2
JOB=$job_b ORDERS=$TOP/orders-b
rank 0 'rm -f ./*'
end_job
on $N0 'test -s run/result.a' || fail "the jobs ended with 0 and $JOB_STATUS, and the result of job a is gone"
ok
