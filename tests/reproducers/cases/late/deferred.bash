# Job a is drained from N0 onto N1, where job b works under the same names. N0 is switched off, and job a ends.
. "$CASES/site.bash"
make_site 2
for node in $N0 $N1; do on $node 'mkdir run; echo settings >run/namelist'; done
mkdir "$TOP/orders-b"
HOSTS=$N1 ORDERS=$TOP/orders-b start_job --job b -n 1
job_b=$JOB
ORDERS=$TOP/orders-b rank 0 true
end_b() { JOB=$job_b ORDERS=$TOP/orders-b end_job; }
start_job --job a -n 1 --spares 1 --rejoin manual
rank 0 true
must_drain --job a $N0
rank 0 'echo "day 9" >result.a; sync -f .'
switch_off $N0
! control || end_b
end_job
