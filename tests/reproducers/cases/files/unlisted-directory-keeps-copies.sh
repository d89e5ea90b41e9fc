# The rank closes a checkpoint directory to everybody, so its agent cannot list it, as on a disk that fails.
# Rule (early-copies.md): only a name that is known to be gone loses its copy.
. "$CASES/files.bash"
make_site 2
on $N0 'mkdir run'
start_job -n 1 --spares 1 --rejoin manual
rank 0 true
must_drain $N0
rank 0 'mkdir step; echo "day 9" >step/field'
comes_true 40 'test -e step/field' || fail "set-up: no early copy"
for mark in a b; do
  rank 0 "chmod 0 step; touch $mark"
  comes_true 40 "test -e $mark" || fail "set-up: no later round"
done
at_home 'test -e step/field' || fail "the checkpoint has been withdrawn"
rank 0 'chmod 755 step'
end_job
((JOB_STATUS == 0)) || fail "the job ended with $JOB_STATUS: $(said)"
ok
