# NO DRAIN: standing agents have a TMPDIR that was there at their start, and which a cleaner removes between two jobs. The jobs have no TMPDIR, and their ranks call mktemp.
# Rule (local-files.md: the agent "makes it if need be"): the second job ends with 0, as under mpirun, whose daemon makes that directory at each launch. In a control run nothing is removed.
set_up_node() { export TMPDIR=$PWD/scratch/tmp; mkdir -p "$TMPDIR"; }
start_own_nodes
unset TMPDIR
run_job() {
  "$FERRY" run --bind-to none "${NODES[@]}" -n 2 sh -c 'file=$(mktemp) && echo written >$file && cat $file' >"$OUT" 2>"$ERR"
  JOB_STATUS=$?
}
run_job
check_job written written
control || rm -r scratch/tmp
run_job
must_be_right written written
