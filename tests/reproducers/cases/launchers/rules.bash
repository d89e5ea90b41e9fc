# What the cases about the launchers' rules share. In a control run each line goes to the launcher itself.
CASES=$HERE/cases/control . "$HERE/cases/control/launchers.bash"
export OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1 I_MPI_PIN=0

# use openmpi4|openmpi5|mpich|intel: `mpiexec` is then ferry's stand-in for that MPI's launcher.
FIRST_PATH=$PATH
use() {
  USED=$1 MPI=${FERRY_MPIS:-$(dirname "$FERRY")/../mpis}/$1
  [[ $1 == openmpi4 || -d $MPI ]] || skip "needs build/mpis/$1, which tests/system/test_other_mpis.py installs, or FERRY_MPIS"
  PATH=$MPI/bin:$FIRST_PATH
  control || PATH=$(dirname "$FERRY")/../lib/ferry/launchers:$PATH
}

# line ARGUMENT...: runs a job to its end.
line() { mpiexec "$@" >"$OUT" 2>"$ERR"; JOB_STATUS=$?; }

# expect STATUS LINE...: the last job's status and output.
expect() {
  ((JOB_STATUS == $1)) || fail "${USED:-srun}: the job ended with $JOB_STATUS, and not $1: $(complaint)"
  [[ $(sort "$OUT") == "$(printf '%s\n' "${@:2}" | sort)" ]] || fail "${USED:-srun}: \"$(sort "$OUT")\" in place of \"${*:2}\""
}
