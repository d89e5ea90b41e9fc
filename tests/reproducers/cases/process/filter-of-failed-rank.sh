# NO DRAIN: a rank fails, and the filter that writes its log needs a second more. Another of its commands never ends.
# Rule: the job ends with the rank's status, and as under mpirun the log is whole. What is killed is named.
build quiet.c
touch stop
launch 1 -n 1 bash -c 'tail -f /dev/null &>/dev/null & exec 3> >(all=$(cat); sleep 1; gzip <<<"$all" >log.gz); ./program; seq 1000 >&3; exit 3'
((JOB_STATUS == 3)) || fail "the job ended with $JOB_STATUS: $(complaint)"
is_whole() { [[ $(zcat log.gz | wc -l) == 1000 ]]; }
await 5 is_whole || fail "the log of the rank that failed is lost"
control || grep -q '^ferry: rank 0 .* killed tail,' "$ERR" || fail "the killed process is not named: $(complaint)"
ok
