# NO DRAIN: a rank leaves a command in the background that needs 8 s, with both outputs redirected.
# Rule: it finishes, as under every launcher. Under Open MPI's rules the job may instead fail and name it, and --leftovers wait then lets it finish.
. "$CASES/rules.bash"
script='nohup sh -c "sleep 8; touch $0" >/dev/null 2>&1 &'
use mpich
line -n 1 sh -c "$script" by-hydra
expect 0
[[ -e by-hydra ]] || fail "mpich: exit 0, but the command has not finished"
use openmpi4
line -n 1 sh -c "$script" by-mpirun
if ((JOB_STATUS != 0)); then
  ((JOB_STATUS == 125)) && grep -q 'killed .*sleep.*--leftovers wait' "$ERR" || fail "the job ended with $JOB_STATUS: $(complaint)"
  line --leftovers wait -n 1 sh -c "$script" by-mpirun
fi
expect 0
await 20 test -e by-mpirun || fail "openmpi4: exit 0, but the command was killed"
ok
