# NO DRAIN: the reader of the job's output goes after one line.
# Rule: under mpirun a job with a few more lines runs to its end, and its errors still arrive; one that keeps printing is ended. Under Hydra it ends with 141.
. "$CASES/rules.bash"
script='echo a; until [ -e gone ]; do sleep 0.05; done; for i in 1 2 3 4; do echo b; sleep 1; done; echo finished >&2'
piped() {
  rm -f gone
  mpiexec -n 1 sh -c "$script" 2>"$ERR" | { head -1 >"$OUT"; exec <&-; touch gone; }
  JOB_STATUS=${PIPESTATUS[0]}
}
use openmpi4; piped; expect 0 a
grep -qx finished "$ERR" || fail "the rank has not finished: $(complaint)"
use mpich; piped; expect 141 a
script='echo a; until [ -e gone ]; do sleep 0.05; done; while echo b; do sleep 0.1; done'
use openmpi4; piped; expect "$(control && echo 1 || echo 141)" a
ok
