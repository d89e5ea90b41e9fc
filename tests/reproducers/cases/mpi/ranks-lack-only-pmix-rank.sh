# NO DRAIN: the wrapper of each rank unsets PMIX_RANK, or under Open MPI 4 all of PMIX_*.
# Rule: the job fails, as under mpirun, and no rank runs as a job of its own.
. "$CASES/other_mpis.bash"
export OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1 PRTE_MCA_rmaps_default_mapping_policy=:oversubscribe
must_fail() {
  ((JOB_STATUS != 0)) || fail "$1: exit 0, with \"$(head -1 "$OUT")\""
  control || grep -q 'started MPI without PMIX_RANK' "$ERR" || fail "$1: the cause is not named: $(complaint)"
}
build serial-tool-joins-the-job.c
launch 2 -n 2 sh -c 'unset PMIX_RANK; exec ./program 1'
must_fail "Open MPI 4"
launch 2 -n 2 sh -c 'unset $(env | grep -o "^PMIX_[^=]*"); exec ./program 1'
must_fail "Open MPI 4 without PMIX_*"
NAME=serial-tool-joins-the-job build_with openmpi5
command=(-n 2 sh -c 'unset PMIX_RANK; exec ./program 1')
if control; then under_its_mpiexec "${command[@]}"; else launch 2 "${command[@]}"; fi
must_fail "Open MPI 5"
ok
