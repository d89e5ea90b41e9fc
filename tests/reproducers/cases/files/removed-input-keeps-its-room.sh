# MUST MOVE: a moved rank uses its large input up and removes it. The script stages the next under the same name, on a disk that has room for one.
# Rule: the copy succeeds, as it does without a drain, and the job ends with 0.
# Cause: put_aside() keeps the removed file in a hidden directory until the return, so neither the script's cp nor its rm frees that room.
. "$CASES/files.bash"
make_site 2
head -c 32M /dev/urandom >"$SHARED/forcing"
on $N0 "mkdir run; cp $SHARED/forcing run"
start_job -n 1 --spares 1 --rejoin manual
rank 0 true
drain_first_node
rank 0 'rm forcing'
comes_true 10 'test ! -e forcing'
complaint=$(at_home "rm -f forcing; cp $SHARED/forcing forcing" 2>&1) || fail "the script cannot stage its input: $complaint"
end_job
((JOB_STATUS == 0)) && at_home "cmp $SHARED/forcing forcing" || fail "status $JOB_STATUS: $(said)"
ok
