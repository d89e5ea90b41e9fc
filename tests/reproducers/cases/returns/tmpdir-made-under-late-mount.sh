# NO DRAIN: standing agents begin before the disk of their TMPDIR is mounted, and that disk lacks the directory. The job has no TMPDIR, and its ranks call mktemp.
# Rule: the job ends with 0, as under mpirun, whose daemon makes that directory at each launch. In a control run the disk is mounted first.
mkdir scratch
set_up_node() { [[ ${CONTROL:-0} == 0 ]] || mount -t tmpfs scratch scratch; export TMPDIR=$PWD/scratch/tmp; }
start_own_nodes
for agent in $(jobs -p); do
  control || nsenter --target "$agent" --mount mount -t tmpfs scratch "$PWD/scratch" || fail "set-up: cannot mount the disk"
done
unset TMPDIR
"$FERRY" run --bind-to none "${NODES[@]}" -n 2 sh -c 'file=$(mktemp) && echo written >$file && cat $file' >"$OUT" 2>"$ERR"
JOB_STATUS=$?
must_be_right written written
