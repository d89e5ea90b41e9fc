# The first node is still closed by its health command at the job's end, so the spare must keep its copy. Control: the job has not ended.
. "$CASES/site.bash"
make_site 2
on $N0 'mkdir run'
start_job -n 1 --spares 1 --notice 120 --health-period 1 --health-command "! test -e $TOP/sick-\$FERRY_NODE"
rank 0 'echo "day 1" >result'
touch sick-$N0
await 30 grep -q 'is drained' "$ERR" || fail "set-up: no drain"
rank 0 'echo "day 2" >result; sync result'
control || end_job
on $N1 'grep -rq "day 2" .' || fail "the job ended with $JOB_STATUS, and its only output is on the closed node"
ok
